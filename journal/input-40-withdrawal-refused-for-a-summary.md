# Open: a summary refuses some withdrawals that erase a column

**Found by** the tester of summaries; a regression of [the check for panels beside a withdrawal](absent-39-panel-beside-a-withdrawal.md). Without a summary, both cases are accepted.
The error says that nobody was withdrawn, and names the active version, with which the sheet can be registered.

| Trigger | Cause in `find_summary_coverage_fault` |
| --- | --- |
| The column is erased from a joint genome file, but not from a small joint file of the same people. `summarize --samples` avoids it. | The files no longer have the same people, so the unchanged small file gets a new fault. That also happens if its people lose their genome, which must be refused. |
| A declared panel loses more columns than there are withdrawn people. | The previous column count is stored as a hash, and only `max_dropped_count` candidates are tried. |

**Options.** None was attempted. The first case needs the people of each file, which the catalog lacks for a summary. Trying every count in the second costs a hash for each
changed file and person. Undoing the check would again accept a panel as a genome, which gives a wrong "absent".

**Tests.** `test_refused_withdrawals.py` in `tests/known_bugs`.
