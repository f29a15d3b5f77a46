# A line without GT hides an uncalled line of another ALT

**Found by** the author of the naive model, after adding the rule of absent-35 from the manual. Of seeds 1 to 200, two differ.
In seed 162, the only covered person has `A G ./.`, and `A>T` is "absent" once another file lists `A G` without GT. In seed 188, such a line hides a call, and the answer is needlessly inconclusive.

**Cause.** The rule skipped a whole row if any of its lines lacked GT.

**Fix.** Every row counts, and the rule does not apply if an otherwise unlisted person is in those rows only through lines without GT.

**Cost.** Such a lookup needs the sets of people. A row merges one person's lines, so somebody with both `./.` and a line without GT for the same ALT counts as having only the latter, and that case is **open**.
The model's treatment of reference blocks and of `combine: all` was added after it had differed from the product, so those two parts are not independent.

**Tests.** `test_uncalled_line_whose_allele_is_also_listed_without_genotype` in `test_overlapping_lines.py`, and `FEDVAR_SEEDS="162 188"`.
`test_uncalled_line_beside_the_same_persons_line_without_genotype` shows the open case.
