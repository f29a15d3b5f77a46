# A listing omitted queries, and a stored query got 429

**Found by** the tester with the history checker.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `GET /v1/queries` had only some of 14 long lists. | It ended at 64 MiB without a sign. | Such a page has `next_cursor`. The command line and Python follow it. |
| During a large download, each retry of a submission got 429 and stored a query. | The response was charged to the budget after the commit. | The response to a change can use a second budget of 64 MiB. If that refuses too, the 429 names the query in `Location` and in its message. |

**Options.** Checking the budget before the submission would refuse small queries during a download.

**Cost.** Up to 64 MiB of memory. The page shows only the first page of recent queries.

**Tests.** `tests/operations/test_stored_queries.py`.
