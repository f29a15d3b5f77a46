# limits-111: waiting queries and watches passed the hourly budgets

**Found by** an independent tester of 0.5.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| 50 `records` queries that waited for a paused site gave 100,000 rows on a budget of 1,000. | Only a submission checked the budget, and only a round charged it. | A round checks it too. Without it the query waits, with up to 16 s between checks, and fails with `budget_exceeded` at its timeout. | `waiting_query_waits_for_the_budget_of_rows_until_its_timeout` |
| A watched list with `catalog_version` 0 reports each entry's carriers. Creating and deleting such watches gave 800 variants on a budget of 100. | Nothing charged a watch. | A creation is charged as its query is, and not again for a repeated idempotency key. Its evaluations stay free. | `test_watch_is_charged_once_for_its_variants` |
