# Drains did not follow the process, and SIGTERM cut work short

**Found by** the testers of the operator's tools and of the leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A worker that restarted within 2 s of a drain was drained again. | The leader kept the request by address for 2 s. | It drops a fulfilled request. |
| A pause of 10 s undid a drain. | The table dropped the silent worker's entry. | The worker learns of its drain and reports it, so the new entry is drained. |
| SIGTERM aborted a download after 4 s. | A fixed wait. | A response continues for up to 22 s while it makes progress. |
| SIGTERM during a read of 8 s cost a quarantine. | A fixed wait of 4 s. | The worker waits up to 80 s while a coordinator answers and a read is in flight at a site that has not been silent for 9 s. |
| A restarted worker was `draining` for 75 s. | The status included the exited process's entry. | It uses the live entry. |

**Rejected.** Keeping a drained worker's entry in the table would list a worker that has gone for good. Waiting for every permit would
delay each restart by 90 s while any site hangs.

**What remains.** A longer download is still aborted, with an error. A read of a site that stays silent for about 13 s is still quarantined.

**Cost.** A stop can take that much longer. Heartbeats have three more optional fields.

**Tests.** `tests/operations/test_restarts.py`.

## A command for a paused worker

The tester of this fix found that a drain of a paused worker was lost, and that an undrain was undone. The table dropped the entry before the
worker had heard of the command, and then believed the worker's report.

The entry now moves to `expired_workers`, which the status does not list, and the worker returns with that entry's drain state. Both commands still
apply to it, and a new process at the address removes it.
The table keeps the latest 64; beyond that, and under a leader of 0.2, the report decides as before.

Tests: `test_drain_and_undrain_apply_to_a_paused_worker`, `paused_worker_returns_with_the_committed_drain_state` and `expired_entries_are_bounded_and_end_with_a_new_process_at_their_address`.
