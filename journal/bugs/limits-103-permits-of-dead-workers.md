# limits-103: the last permits went to dead workers

**Found by** an independent tester of 0.4.

**Symptom.** After a restart of all nodes, sites with caps up to 50 had no permit for 73 s. And the last running worker could be
drained within 2 s of the only other one's crash (limits-108).

**Cause.** A worker counts as eligible until it is suspended. Each worker that returned caused a new division, which raised the
grants of the dead ones from the unassigned permits.

**Fix.** A grant rises only for a worker whose report is under 0.8 s old, and later than the start of each crashed worker's
successor. A report to this leader alone was not enough: of two workers that crash together, one can return while the other's
last report is still fresh. A drain waits for a report that another eligible worker has sent after the request.

**Cost.** A drain takes up to 0.4 s longer, and so does a larger grant after another worker's restart. The cap rests on
committed state as before.

**Tests.** `tests/operations/test_crashed_workers.py`.
