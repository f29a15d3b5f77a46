# Tests that failed intermittently

| Test | Finding |
| --- | --- |
| `refused_membership_change_or_restore_names_a_safe_remedy` | It failed in every run. It expected the hint for a coordinator of 0.2, which had left with the support for mixed clusters. It now expects the URL and the status. |
| `promises_hold_with_removals_read_errors_and_overlapping_registrations` | It failed once more at a load average of 300 on 32 cores, where its 30 s took 363 s. Promises 1 to 5 held; tasks missed their 10 s at healthy sites. Three runs at a lower load passed. The other failure, also under overload, had no violation either: all three overlapping registrations got 503, and the test requires one with 409. The recorder now goes on until one has. |
| `running_worker_does_not_answer_from_an_undone_registration` | Not reproduced in 220 runs. Ports were already reserved. The guess that a task overtakes the worker's heartbeat after the rollback was dismissed, because 24 runs with the worker paused until after the submission passed. [That race exists](bugs/flaky-undone-pause.md), and is fixed. |
| `majority_beyond_repair_gives_503_and_names_the_remedy` | A deadlock that any coordinator could have at any time. Its log stopped, and its peers timed out on it, 5.0 s after its start: a pass of the metrics. `compute_quota_byte_count` locked the holder's status and then the free space; `read_status` locked them in the other order, through guards that lived to the end of a struct literal. The free space is now an atomic. This may also be why two cluster starts hung. We first guessed at the damaged logs' content and at a late checkpoint; 45 runs and four altered damages showed neither. The cause is from the logs' times and the code, and was not reproduced. |

## A second look at the deadlock and the hung starts

A second reader confirmed from the code before the fix that the two lock orders were opposite, so the deadlock was possible. A search of the ledger, the result store, the grants, the
queries, the watches and the coordinator for two locks that one function holds together found no other cycle. It does not follow calls. Release 0.4 then started three coordinators and a worker
200 times, at a load average of 300 to 400 on 32 cores, and no start hung. That the deadlock caused the two hung starts remains likely and unproven.

## A search before 0.5

CI refused a release for two tests, and two more had failed under load. Three of the four led to a fault of the service: [stale data at another reader](bugs/flaky-stale-data-at-another-reader.md),
[an outage before its breaker opens](bugs/flaky-outage-before-the-breaker-opens.md) and [a late plan](bugs/flaky-late-plan-loses-a-complete-site.md). [The fourth](bugs/flaky-gap-of-an-open-epoch.md) was the test's.

| Method | Found |
| --- | --- |
| Each of 411 tests with simulated disks or sockets, repeated for 6 s or 150 times | Only the known one, in half of its runs. Tests of several seconds ran once or twice. |
| A cluster on one or two cores | Nothing. The silence timeout grows when all workers are slow. |
| Random stalls of up to 1.2 s in every process of 987 Python tests | Nothing |
| One stall or pause at the step that the failure's log suggests | Both failures of stale data, and the outage |
| A history run of 200 s in place of 45 s | The late plan |

`answers_equal_the_model` spent a sixth of its CPU time in building a set of each file's people, to see whether it has one. Without that it takes 189 s on four threads, and has the common timeout of 16 minutes again.
