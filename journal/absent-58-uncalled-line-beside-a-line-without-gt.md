# A line without GT hides an uncalled line of another ALT

**Found by** the author of the naive model, after adding the rule of absent-35 from the manual. Of seeds 1 to 200, two differ.
In seed 162, the only covered person has `A G ./.`, and `A>T` is "absent" once another file lists `A G` without GT. In seed 188, such a line hides a call, and the answer is needlessly inconclusive.

**Probable cause.** The rule skips a whole row if any of its lines lacks GT.

**Open.** No fix was tried. The model's treatment of reference blocks and of `combine: all` was added after it had differed from the product, so those two parts are not independent.

**Test.** `test_uncalled_line_whose_allele_is_also_listed_without_genotype` in `tests/known_bugs`, which is expected to fail, and `FEDVAR_SEEDS="162 188"`.
