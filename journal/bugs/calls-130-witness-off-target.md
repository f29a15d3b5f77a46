# A deletion was absent although nobody whose call set covers it was called

**Found by** new seeds of `feature_pairs` (21027 and 21041). A query of `<DEL>` or `<DUP>` without an end was absent in a dataset whose only covered person was missing there.

**Cause.** For a span of one base, `has_copy_number_witness` asked only whether somebody's call set covers it. The genotype came from another person, whose gVCF has a block outside their targets.

**Fix.** A span of one base takes the same path as a longer one, which counts the called people of each covering stratum. This costs one pass over the tracks of that base, for such queries without a hit.

**Test.** Seed 21027 of `feature_pairs`.
