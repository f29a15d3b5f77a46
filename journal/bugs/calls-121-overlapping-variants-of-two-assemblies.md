# `overlapping_variant_count` counted a variant once for each assembly

**Found by** an independent tester of 0.4. An allele that an own and a lifted dataset both had counted as 2.

**Cause.** Workers send a hash of each overlapping variant, in their dataset's coordinates.

**Fix.** The count is that of the assembly with the most. It is too low where two assemblies have different alleles, and the manual says what it counts. Hashing relative to the query would be exact only for chains on the same strand.

**Test.** `test_overlapping_variant_of_two_assemblies_counts_once` in `test_lifted_copies.py`.
