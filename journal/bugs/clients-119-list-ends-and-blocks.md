# A list took a short END beside a longer SVLEN, and a block without ALT for an error

**Found** by an independent tester of 0.4. `END=POS+1;SVLEN=-4900` was "absent" as a list and "present" in an annotation. A gVCF of Strelka gave one error for each block.

**Cause.** The list parser had its own precedence, and knew only the symbolic alleles of blocks.

**Fix.** SVLEN wins if it reaches more than one base further, as in a dataset. ALT `.` with END is a block.

**Test.** `length_beyond_a_short_end` and `reference_block_without_an_allele` in `tests/lists/cases.toml`.
