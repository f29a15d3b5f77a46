# A hot block was "absent" at a mate after a withdrawal

**Found by** the tester of structural variants. A dataset summary with any withdrawn person gave "inconclusive" five times at a carried mate, and then "absent".

**Cause.** Beside a hit, links were searched only for a task without groups, and the people who remain after a withdrawal are a group. So the rows became a hot block.

**Fix.** The condition tests the task's own `people` and filter.

**Cost.** An unfiltered `records` task of a dataset with withdrawals also searches its links beside a hit. The time was not measured.

**Test.** `test_hot_block_keeps_a_mate_after_a_withdrawal` in `test_structural_calls.py`.
