# Positions of hg19's chrM were read as the rCRS

Finder: a tester of the clients. `chrM:3244:A:G (hg19)` and an rsID from a file on that sequence were looked up one base off on GRCh37.

Cause: `hg19` was only an alias of GRCh37, and the header of an identifiers file was read only for nuclear contigs.

Fix: both are positions of `NC_001807.4`, which is refused unless the reference has that sequence. Variant lists keep the word `hg19` for their
rows on `chrM`. `MT`, `m.` and `GRCh37/hg19` still mean the rCRS, because reports use `hg19` loosely with them.

Not changed: an assembly without a reference, whose sequence is unknown, and BED files, of which one refused line would refuse an exome.

Tests: `test_position_on_hg19_needs_its_sequence` and `mitochondrial_variant_on_hg19`.
