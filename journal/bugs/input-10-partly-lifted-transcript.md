# A partly lifted transcript was mapped as if it were whole

A tester who followed leads from the code found it with a synthetic GTF. In a transcript with `remap_status "partial"`, whose
first exon lacked 6 bases, a carried `c.310del` was looked up 6 bases away and was "absent".

Cause: the annotation's parser ignored `remap_status`.

Fix: `partial` marks the transcript as having gaps, so its changes get `unmappable_position`. So does `full_fragment`, which
the README of gencode-backmap defines as a mapping with insertions in some features. The annotation's digest is that of the
file, so registrations stay valid.

Cost: such a transcript refuses every `c.` and `n.` change, also one that the gap does not move. Gene and region queries are
unchanged. No real GENCODE file was tested.

Test: tests/variants/test_lifted_transcripts.py. Both statuses failed with the earlier binary, and `full_contig` passed.
