# Positions of hg19's chrM were read as the rCRS

Finder: a tester of the clients. `chrM:3244:A:G (hg19)` and an rsID from a file on that sequence were looked up one base off on GRCh37.

Cause: `hg19` was only an alias of GRCh37, and the header of an identifiers file was read only for nuclear contigs.

Fix: both are positions of `NC_001807.4`, which is refused unless the reference has that sequence. Variant lists keep the word `hg19` for their
rows on `chrM`. `MT`, `m.` and `GRCh37/hg19` still mean the rCRS, because reports use `hg19` loosely with them.

BED files and GRCh37 without a reference had the same fault. Registration already holds such an assembly to the rCRS, so it refuses these positions too.
Region lists keep the word `hg19` as variant lists do.

Rejected: converting the positions. Some references that are named hg19 have the rCRS as `chrM`, so the file does not determine the offset.

Cost: one line with a part of `chrM` refuses a BED file that says only `hg19`, until its contig is named `MT`. The whole contig is accepted.

Tests: `test_position_on_hg19_needs_its_sequence`, `test_target_and_bed_file_on_hg19_are_not_read_as_the_cambridge_sequence`,
`mitochondrial_variant_on_hg19` and `bed_on_the_mitochondrial_sequence_of_hg19`.
