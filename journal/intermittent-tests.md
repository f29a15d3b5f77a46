# Three tests that failed intermittently

| Test | Finding |
| --- | --- |
| `refused_membership_change_or_restore_names_a_safe_remedy` | It failed in every run. It expected the hint for a coordinator of 0.2, which had left with the support for mixed clusters. It now expects the URL and the status. |
| `promises_hold_with_removals_read_errors_and_overlapping_registrations` | It failed once more at a load average of 300 on 32 cores, where its 30 s took 363 s. Promises 1 to 5 held; tasks missed their 10 s at healthy sites. Three runs at a lower load passed. The first failure's output is lost. |
| `running_worker_does_not_answer_from_an_undone_registration` | Not reproduced in 220 runs. Ports were already reserved. The guess that a task overtakes the worker's heartbeat after the rollback was wrong: 24 runs with the worker paused until after the submission passed. |
