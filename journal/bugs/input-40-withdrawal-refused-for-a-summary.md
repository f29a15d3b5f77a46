# A summary refused some withdrawals that erase a column

**Found by** the tester of summaries; a regression of [the check for panels beside a withdrawal](absent-39-panel-beside-a-withdrawal.md). Without a summary, both cases were accepted.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The column is erased from only one of a joint genome file and a small joint file of the same people. | The files no longer had the same people, so the small file got a new fault. | The description names the people in whom the two differ, and the fault does not apply if the sheet withdraws them all. A worker then gives both files their common gaps. |
| A declared panel loses more columns than there are withdrawn people. | The previous column count is stored as a hash, and few candidates were tried. | Every count is tried. The search ends at the first file without a match. |

Accepting the first case without the common gaps would have let the small file cover the genome's gaps.

**Cost.** A refused registration computes up to three hashes for each person. The first fix applies to versions that `summarize` writes from now on, and to at most 1,024 differing people.

**Tests.** `test_column_can_be_erased_from_one_of_two_joint_files` and `test_withdrawal_can_drop_another_column_of_a_sparse_file`.
