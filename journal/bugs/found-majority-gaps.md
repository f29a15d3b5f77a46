# Rare structural variants had frequencies such as 0.5

**Found by** the tester of coverage; a regression. In 1,500 complete files, 40 of 4,500 singletons had a wrong frequency.

**Cause.** An interval without records in two thirds of the sparse files was a gap for them. The threshold shrank with the summed record count,
although people share their common variants.

**Fix.** That rule is removed.

**Cost.** One complete sparse file closes a gap of the others. Withdrawals [have their own fix](absent-3-gaps-of-each-file.md).

**Test.** `test_private_deletion_far_from_common_ones_counts_everybody` in `test_inferred_gaps.py`.
