# An SNV was "absent" on an uncalled line with the ALT `*`, and inside an uncalled MNV

**Found by** the tester of the fixes for evaluation, in an all-sites VCF with `./.` for everybody.

**Cause.** The decoder kept no row for a line whose only ALT is `*`. The rule of absent-35 compared only the first bases of two variants.

**Fix.** An uncalled MNV counts at each of its bases.

**Cost.** Resident keys and hot blocks leave a lookup inside such an MNV to the blocks.

**No bug.** With `pass_only`, an uncalled variant line that fails FILTER is excluded and still counts as coverage, as documented, so its variant is "absent".

**Open.** The ALT `*`, which the decoder could read like `.`: `test_uncalled_line_with_a_spanning_deletion_allele` in `tests/known_bugs`.
The later bases of an uncalled deletion are reference if they have no line of their own: `test_snv_inside_an_uncalled_deletion` in `tests/known_bugs`.
No fix was attempted. The rule for MNVs would overrule the called lines that most all-sites files have at those bases, which have no rows. Storing them would depend on where a decoded range starts.

**Test.** `test_later_bases_of_an_uncalled_mnv_are_inconclusive` in `test_overlapping_lines.py`.
