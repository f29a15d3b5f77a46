# limits-101 and limits-102: plans without a reservation exhausted a coordinator's memory

**Found by** an independent tester of 0.4.

**Symptom.** 98 waiting lists of 250,000 variants took a coordinator past 6 GiB after each start. So did 80 polls of one such
list, and 100 users' lists at once. Watches of many regions did the same ([their fix](../watch-inputs.md#memory)).

**Cause.** Admission needs a plan, and such a plan takes 110 MiB. Only a submission waited for a turn to plan, and only behind
its own user's.

**Fix.**
- `plan_request` needs a `PlanningPermit`, whose size follows from the request's entries and bytes. Its holder keeps it until the
  plan is admitted or dropped. Holding it for the whole run was rejected: admission already bounds running plans, and two lists
  at a slow site would have stopped all polls.
- Rounds, takeovers and watches have their own pool, because they keep their permit while they wait for admission. In one pool,
  a user's submission would wait behind a hundred rounds. At most 16 rounds of long lists take the scheduler's slots.
- A parsed request that would wait too long is refused before it waits for anything, and is dropped at its commit.
- Every coordinator has all running requests in memory, so waiting lists can take 64 MiB for each user, and 384 MiB in all.

**Cost.** Two of the longest lists are planned at a time, and about 14 can wait for that. Further ones get 429.

**Tests.** `tests/operations/test_query_limits.py`. With 0.4, its two tests of memory reach 7,360 and 2,247 MiB.

**Not done.** The tester's scripts peak at 538 to 1,614 MiB, but were not run with ten times their users. A lead that many
annotations take a worker past its sizing was not reproduced. By reading, each annotation has at least one task of 2,048 lookups
running for each dataset, which exceeds the intended 2 million above 1,000 datasets.
