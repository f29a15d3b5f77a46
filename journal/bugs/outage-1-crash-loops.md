# A job that crashed its coordinator was taken over without limit

**Found by** the tester of access and input limits.

**Symptom.** A query with a `filter.ref` of 400,000 bases and 100,000 regions, or four sample sheets with a line of 48 Mi commas,
exhausted a coordinator's memory. A peer took the job over and crashed too, and so did the restarted nodes.

**Cause.** Nothing counted takeovers. Each task's spec copied the pattern, and 100,000 specs were kept. The table parser allocated
every cell of a row before the limit on columns applied.

**Fix.**

- A coordinator adds its incarnation to the query's `open_attempts` in the ledger before it plans a takeover, and removes it when
  the attempt returns or the node shuts down. The incarnations that remain have crashed. A registration has a counter instead.
  At 8 crashes, the job fails with `too_many_attempts`. The failure is built without planning.
- From 6 crashes on, such jobs run one at a time. Otherwise every query that shared a coordinator with the cause would fail with it.
- Patterns have at most 10,000 bases. `people`, which was copied in the same way, has at most 32 KiB. Both count against the kept specs.
- A table's line has at most 100,000 delimiters, a sheet has at most 4,194,304 rows, and a coordinator parses one table at a time.

**Options.** Counting claims would miss a crash during planning, and would count rolling restarts. The process cannot tell an
operator's SIGKILL from the kernel's, so the limit is a compromise: a lower one fails more jobs that caused nothing.

**Failed attempt.** With the count alone, the simulation failed a query that had met only a burst of injected faults, within 27 s.
A query must therefore also be 60 s old.

**Cost.** One more commit for each takeover. An unknown cause can still crash 8 coordinators, or more within its first minute, and a job that meets 8 unrelated crashes
fails. Nothing is counted until every coordinator is upgraded.

**Tests.** `crash_loops.rs`, `long_conditions_are_refused` and `cells_of_a_wide_row_are_not_allocated`.

## Found by the tester of this fix

Eight orderly stops of the whole cluster failed its jobs as crashed, because the last coordinator had no quorum to close its attempts.
It now writes its executor ID to `shutdowns.json` in its data directory, and closes them at its next start. For a registration that a
peer takes over before that start, the stop still counts. Test: `jobs_survive_shutdowns_without_a_quorum`.

## Unrelated crashes, and takeovers that were never admitted

**Found by** the tester of this fix.

**Symptom.** Eight unrelated crashes failed a registration, or a query older than 60 s. A takeover that admission refused was repeated for ever.

**Fix.** From 8 crashes on, a coordinator first runs for 30 s without the job, and the job fails at 10. The rule of 60 s is gone.
A series of unrelated crashes therefore passes while nobody runs the job. A query fails after 18,000 refused takeovers in one
process, which last over an hour.

**Limit.** A process cannot tell which job a SIGKILL was due to. A job still fails if its coordinator crashes twice more, each time
after 30 s without it.

**Cost.** An unknown cause crashes 10 coordinators in place of 8, and a job waits for 30 s after its eighth crash.

**Tests.** `jobs_survive_a_longer_series_of_unrelated_crashes` and `takeover_that_admission_keeps_refusing_ends_the_query`.
