# Admitted queries were partial in a surge

**Found by** a tester, at three times the highest rate on 4 cores with 4,000 datasets.

**Symptom.** 282 of 2,204 admitted queries were partial, and the service took 14 s to recover.

**Reproduction.** `fedvar bench --scenario overload` on `demo`, with 3 workers, the dev profile and 4 cores of a shared machine, one run each:

| Datasets at each of 40 sites | Surge | Complete a second | Partial | Busy |
| --- | --- | --- | --- | --- |
| 1 | 2,100/s | 2,084 | 0 | 0 |
| 1 | 7,500/s | 704 | 0 | 97,551 |
| 1 to 10 | 1,200/s | 99 | 1,079 | 24,344 |

In the last run, the base load of 400 queries/s was already above the rate of complete answers.

**Cause.** The limit on uncached queries starts at its maximum, and falls only after queries have waited for 2 s. It counts queries,
not their tasks. What is admitted until then can need over 10 s. The model test shows this mechanism; it was not traced in the real run.

**Open.** No fix was attempted. A lower initial limit would refuse bursts that a large cluster serves, so a fix needs the workers'
measured rate of tasks. The answers name their incomplete sites, and none was wrong.

**Test.** `sudden_surge_gives_busy_responses_instead_of_timeouts`, an expected failure.

**Since then.** That test passes. [Admission](../admission.md#a-second-window-for-reads) has the later work, and what remains.

A default timeout now grows while the service is overloaded ([limits-104](limits-104-saturated-site.md)), so a starved machine gives a wait in place of a partial answer.
**Still open** is the p99 of 200 ms for admitted queries on shared cores, and `surge_on_shared_cores_does_not_delay_the_admitted_queries` is still expected to fail. It needs a window that starts at about 32 queries and does not grow
while threads wait. That was not built, because a delay that other processes cause would then keep the window small, and refuse bursts that are served today.
Also open: at ten times what two cores carry, complete answers keep [83% of their highest rate on average, and 66% in the worst of nine runs](../overload-of-cores.md#comparisons-at-the-same-time), since refusals precede the router. No test shows that.
That entry also has where the admitted queries wait, and three smaller windows that were not adopted.
