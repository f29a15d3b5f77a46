# watches-117: one long evaluation delayed all of its owner's events

**Found by** an independent tester of 0.5, by reading.

**Symptom.** An owner's queries ran in turn. A watch of a chromosome at a slow site kept a healthy site's event waiting for up to 600 s, and for up to an hour after [watches-114](watches-114-evaluation-never-ends.md), without an error.
Sixteen such owners stopped everybody's events. Also, a registration's wait for the watches ended with any evaluation, even one that its site had failed.

| Option | Outcome |
| --- | --- |
| Abort an evaluation at each change of the catalog | Rejected. With a registration every 5 s, a long one never ends. |
| Two evaluations for each owner, of quick and of slow watches | Rejected. They expect the same commit counter, and one watch can be slow at one site and quick at another. |
| A long query goes on as a task, and a later evaluation records it | Chosen. |

**Fix.**
- After 3 s, a batch's queries move to the background, with their catalog. Its sites are reserved for its watches, so the stored counts cannot overtake it. A change of groups, an erasure or the deletion of its watches ends it.
- At each site, one evaluation has 10 s and two such queries for single variants, and as many for the other watches. The rest waits for the next evaluation.
- A site whose latest response was an outage or a timeout is asked in a second pass. Otherwise each query that waits for it would hold the healthy sites' share too.
- A checkpoint passes once no owner awaits an answer of its dataset's site. An unusable dataset is an answer, so a watch with `people` does not delay a withdrawal's registration.

**Cost.** The leader runs up to 80 queries of watches at a time, and not 16. A registration whose sheet has a withdrawal can take the full 60 s while any owner is behind at its site; the withdrawals are in force before that.

## An overdue watch has an error

Beyond 64 background queries of all owners, an evaluation waits for its long query, and 16 of those stop all others. Their events were late without an error. So were those of an evaluation that kept failing or had panicked,
of a query that admission kept refusing, and of a site that changed again during a watch's own long query. Each warning was written by an evaluation, which is what these lack.

| Option | Outcome |
| --- | --- |
| No bound on the background queries | Rejected. Their memory would grow with the owners, and admission would refuse them silently instead. |
| A reader compares the stored fingerprints with the catalog | Rejected. They are stored only with a changed count, and have no time. |
| The leader writes an error after a timeout | Rejected. Each change of the leader would restart that timer. |
| The leader stores since when a change can be unevaluated, and a reader compares that with its clock | Chosen. |

An owner who is 5 s behind gets one record. A watch that an evaluation leaves unfinished at a site that is up gets that time in its status. Either gives `incomplete_sites` from 40 s on, which replaces the warning after 30 s behind the owner's other watches.

**Cost.** That error no longer names a site. A watch also has it while its own query takes over 40 s, and so do all watches of a late owner, also those that the change does not concern. An unfinished watch costs two writes of its status.

**What remains.**
- Behind 80 long queries, events are still late, now with the error.
- A query that reads several changed sites gives their events together.
- An evaluation goes on with its catalog after a site has changed, and discards that site's answers.

**Tests.** `tests/watches/test_delayed_events.py`. `test_watch_behind_the_long_evaluations_of_many_owners_has_an_error` needs 90 owners: with 70, ten evaluations stay free, which is why an earlier attempt showed the bug in only 1 of 6 runs.

The test of one owner: Its first version failed 1 of 10 runs on a starved machine. It took any read of the slow site for the start of the evaluation.
That site gets reads without one: 3 in 5 s while the owner had no token. With site a's registration forced before the evaluation, both sites were in one query, and 6 of 6 runs had one of the four events after 30 s.
It now waits for a later watch of the owner, which only an evaluation can activate.
