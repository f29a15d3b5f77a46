# Panics had no policy

**Found by** an independent tester of 0.4, whose watch made each leader exit in turn, and who read the rest.

**Symptom.** A panic in a handler closed the connection without a response. One in a background loop ended only that loop, so compaction, repair or grants could stop for good while `/healthz` succeeded.

**Fix.** The HTTP server catches a handler's panic, and gives 500. The permanent tasks of the ledger, the result store, the grants, the leases, the storage and the worker run in `exit_on_panic`, which ends the process with code 70.
That includes the short tasks of the result store, because a lost append would stop its checkpoints.

**Rejected.** `panic = "abort"`, and a hook that exits unless a request is being polled: a request also runs blocking jobs and other tasks, so any researcher who finds a panic could stop a node.

**Tests.** `panics.rs`, with injected panics in real processes.
