# The tests of the cluster that 0.4 had weakened

A review of 0.4 numbered them K98 to K110. This reader wrote none of those changes, nor [the second reading](second-reading-of-0.5.md).

| Row | Test | Outcome |
| --- | --- | --- |
| K98 | The expected failure of outage-47 depended on one seed | Replaced, and stricter. `lost_states.rs` builds both cases step by step, and requires the write. The seed's test remains, but draws other faults by now. outage-22 is the only expected failure of that row that is left. |
| K99 | Seven expected failures were deleted or inverted | Four bugs are fixed, with tests that require the right behavior: outage-21, outage-41, outage-45 and guard-24. The caps of 1 and 2 and the server with two hosts have no fix, and are among the assumptions. The memory of outage-12 has a test again, with a wider bound, because it had more than doubled meanwhile. |
| K100 | The permit simulation accepted a lasting 503 | Restored. The exemption is gone, and faults start before the cluster exists: 4 of 150 seeds lost a disk in the first second. One such early fault found [ledger-116](bugs/ledger-116-damage-during-the-creation.md). |
| K101 | The simulation no longer lost both copies of a state beside another disk | The special case was gone, but the schedule was still not drawn: a repair now copies the checkpoint, so a second damage no longer hit it. It is a fault of its own now, [unless the entries would be on no disk](bugs/ledger-116-damage-during-the-creation.md#a-refusal-without-a-remedy). Before that limit, 400 seeds drew it 117 times, and lost another disk 4 times while that voter was not ready. |
| K104 | Three flaky tests with inferred causes | As strict. `test_site_check_waits_for_a_reader` and `test_lower_limit_ends_the_stale_data` still assert the exact outcome, without a retry. The placement change of `517a11b0` applies only to a third attempt at a site with `stale_if_error_s`. The page's test was not read again. The causes stay inferred. |
| K108 | The history check accepts more erasures | As strict as it can be. It accepts 410 only if the site may have had a dataset while the query ran, and still requires 410 after a certain erasure. The other items were never stricter, and remain: no bound for webhooks, no check of a denial during a node's fault, and no `max_detail`, filters, people, budgets or backups. |
| K109 | The simulation missed the removal of the holder's catalog check | It finds it now: 9 of 100 seeds of `commits` fail. Without the fence, 4 of 160 fail. The eight seeds of CI can miss either. |

## K41: the deadlock, and three hung starts

No new cause was found. [The deadlock](intermittent-tests.md) is confirmed from the code, and the logs of the hung starts are gone. No start hung in the about 200 cases of [the check of recovery](check-of-recovery.md), nor in the history runs below.

## K105: the history test on a starved machine

`running_worker_does_not_answer_from_an_undone_registration` has [a cause and a fix](bugs/flaky-undone-pause.md).

The history test had failed when tasks missed their default 10 s at healthy sites. [limits-104](bugs/limits-104-saturated-site.md) has since let a default timeout grow under the service's own load,
and [a late plan](bugs/flaky-late-plan-loses-a-complete-site.md) is fixed too. It no longer failed, with the tests unchanged:

| Runs | Share of the machine | Result |
| --- | --- | --- |
| The four tests' scenarios | One busy core each | 4 of 4 passed |
| The same | One busy core for all four; 290 to 311 s each | 4 of 4 passed |
| The four tests, eight times | One busy core for two or four of them, at a load average of 100 to 250 | 32 of 32 passed |

A fifth or more of their queries have a `timeout_s` of 40, and some of 8, which do not grow. A machine that stalls for that long would still fail the check of availability, and rightly so.
