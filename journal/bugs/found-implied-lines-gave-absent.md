# Implied lines made uncovered targets "absent"

**Found by** the tester of the fixes for coverage. Both are regressions.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A region outside all targets was "absent" between two breakends without a selected carrier. | The reference calls on the [junction's line](absent-18-region-between-breakends.md) counted as genotypes in the region. | They do not count. |
| An insertion was "absent" in a dataset of only SNVs, at a line with the ALT `.` and the calls `0/0` and `./.`. | [That line](absent-12-lines-without-reads.md) counted for every small variant at its base. | It counts only if somebody is covered for the variant. |

**Cost.** None known.

**Limit.** If one file covers the variant and all of its people are missing there, `0/0` on such a line of another, uncovered file of the dataset counted as a call, until [a later fix](absent-23-uncovered-line-without-alt.md).

**Tests.** `test_implied_lines.py`.
