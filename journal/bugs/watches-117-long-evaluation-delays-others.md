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
- At each site, one evaluation has 10 s and two such queries for single variants, and as many for the other watches. The rest waits for the next evaluation, and has the error `incomplete_sites` after 30 s.
- A site whose latest response was an outage or a timeout is asked in a second pass. Otherwise each query that waits for it would hold the healthy sites' share too.
- A checkpoint passes once no owner awaits an answer of its dataset's site. An unusable dataset is an answer, so a watch with `people` does not delay a withdrawal's registration.

**Cost.** The leader runs up to 80 queries of watches at a time, and not 16. A registration whose sheet has a withdrawal can take the full 60 s while any owner is behind at its site; the withdrawals are in force before that.

**What remains.**
- Beyond 64 background queries of all owners, an evaluation waits for its long query as before, and the events behind it can be late without an error. A test with 70 owners and a site that needs 120 s showed that in 1 of 6 runs, so it was not added.
- A query that reads several changed sites gives their events together.
- An evaluation goes on with its catalog after a site has changed, and discards that site's answers.

**Tests.** `tests/watches/test_delayed_events.py`. Its first version failed 1 of 10 runs on a starved machine. The cause was not traced. It took any read of the slow site for the start of the evaluation, so both sites can have been in one query.
It now waits for a later watch of the owner.
