# A pause that an older disk had undone made a healthy site incomplete

**Found** while looking for the cause of one failure of `running_worker_does_not_answer_from_an_undone_registration`, which 220 runs had not repeated.

**Cause.** That test pauses a site, and then returns its only coordinator to an older disk. The worker learns of that from its next heartbeat. A task that arrives first meets the pause, and the
query is `partial` with "the site is paused", although the catalog has no pause.

The first search had guessed this race, and dismissed it after 24 runs with a stopped worker. But a worker that resumes sends its heartbeat and reads the task at once. Cutting only the worker's own
connections for 0.5 s orders them: release 0.4 then gave the partial answer in 2 of 3 runs. That the failed run had this sequence is inferred, because its log is gone.

**Fix.** A worker's report of a pause fails a site only if the coordinator's catalog has that pause. Otherwise the task is repeated.

**Cost.** After a real pause, a query at a lagging coordinator waits until that has applied the pause.

**Test.** `undone_pause_makes_no_site_incomplete_before_the_next_heartbeat`.
