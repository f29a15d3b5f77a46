# A query whose outcome could not be stored never ended

**Found by** the tester of access and input limits, and the tester of the result store.

**Symptom.** A query whose request and document exceeded 56 MiB ran again for ever, and its cancellation gave 400. A query whose rows
took the free space below `--min-free-disk-mib` also ran again for ever.

**Cause.** Every error of the commit discarded the outcome, and the takeover loop started the query again. A failure's document
repeats the request, so it could be too large as well. Below the minimum of free space, no segment could be opened for any ending.

**Fix.**

- A document that does not fit becomes a failure without the target.
- A segment of queries can be opened below the minimum. New queries, imports and row segments are still refused there.
- Whatever the cause, a process runs a query again at most 8 times, with a doubling delay, and then fails it.
- A commit that has started is no longer dropped when a cancellation wins, because it is what frees the rejected rows.

**Options.** Retrying the commit after `disk_full` ends the query only if its own rows filled the disk, and leaves cancellation broken.

**Cost.** Endings and audit events use the reserved space. The cancellation of a query without a reachable executor shows the request
as it was sent, and not normalized.

**Tests.** In `limits.rs` of `fedvar-query`: `query_with_an_oversized_document_ends_and_can_be_cancelled`,
`running_queries_end_below_the_minimum_of_free_disk_space` and `query_whose_rows_are_never_stored_stops_running_again`.

## Found by the tester of this fix

Runs that ended with `busy` or `no_quorum` counted towards the 8, so two minutes of another user's load failed an acknowledged query.
They now have their own limit of 500, with a delay of up to 8 s. Not counting them would let a query run again for ever.
The first attempt exempted every `no_quorum`, and an existing test showed that full disks give it too. It is exempt only while the ledger is not ready.
Test: `interrupted_runs_have_their_own_limit`.
