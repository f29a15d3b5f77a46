# watches-120: a waiting query kept stale data after its site was paused

**Found by** an independent tester of 0.4, by reading.

**Symptom.** Site a is down and answers from memory under `stale_if_error_s`, while a query waits for site b. A's steward pauses it, or it answers 403, which must end its stale answers. When b returned, up to a week later, the query was complete with a's stale data.

**Cause.** A round stored the part of every complete site.

| Option | Outcome |
| --- | --- |
| Discarding a stale part when a round sees the pause | Rejected. No round runs while b is down, so a pause that has ended is missed, and a coordinator never learns of a 403. |
| Storing no stale part | Chosen. Each round asks the workers again, and they apply all rules of stale data. |

**Cost.** A stale site is not in a poll's `interim` between rounds. If its stale data ends before the other sites return, the query waits for it too.

**Test.** `test_waiting_query_keeps_no_stale_data_after_a_pause`.
