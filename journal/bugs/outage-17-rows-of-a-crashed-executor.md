# The rows of a crashed coordinator stayed in their owner's quota

**Found by** the tester of the result store.

**Symptom.** A coordinator was killed after 14 of 23 MiB of rows. The takeover failed with `quota_exceeded`, and the 14 MiB stayed.

**Cause.** Only the writer's memory knew which rows belonged to a running query.

**Fix.** The writer reports each upload to the ledger. The query's ending releases those outside the segments of its outcome.
A successor that reaches the quota has the ledger release the rows of the other executors first. The ledger then seals their
segments, and rejects any outcome of that query that refers to one of them.

The test also found that `Transaction::list_entries` overflowed without a limit, if its transaction had written in the range.

**Options.** Releasing at each takeover would let two coordinators that are cut from each other discard each other's runs.

**Tests.** `rows_of_a_crashed_executor_are_freed_when_its_query_ends` and
`successor_that_needs_the_quota_discards_the_rows_and_the_outcome_of_a_former_executor`.

## Rows that were not reported, or stayed until the ending

**Symptom.** A crash left a query's last two uploads, and all rows of a query in its first 10 s, until they expired. The other rows
stayed while the successor ran, and the owner's other queries got `quota_exceeded` meanwhile.

**Cause.** The report was a second command after the upload, and only for a query that was committed as running.

**Fix.** The command that commits a batch of rows names their queries (`CommitRowBatch`), whether or not those are committed. The leader
discards the rows of a writer that has not answered it for 3 s. The ledger then rejects the outcomes that refer to them, so a wrong
suspicion costs a run, or a 503 before the query has an ID. A batch can commit twice, even after its query has ended. Only new bytes of
a segment are therefore recorded for a query that is not running; otherwise the rows of a stored result could be discarded.

**Options.** Discarding by age would need a fence for every abandoned query. A live writer instead releases its own rows, and only
removes the record.

**Cost.** Two writes of the manifest's header for a result of over 1 MiB, and one Raft entry less for each MiB of a running query.

**Tests.** `rows_of_an_uncommitted_query_are_freed_after_a_crash`, `rows_of_a_crashed_executor_are_freed_before_its_successor_ends_the_query`,
`discarded_rows_of_an_uncommitted_query_are_in_no_outcome` and `rows_of_a_committed_outcome_survive_a_repeated_batch_and_a_crash`.

## Rows of a live coordinator whose commit failed

**Found by** the tester of this fix.

**Symptom.** A coordinator was paused for 5.5 s during an upload. The query got 503, and 5 of its 6.2 MiB stayed in the quota with no ID to
release. Once, 0.95 MiB stayed after a pause.

**Cause.** Rows count as referenced from the proposal of their outcome on, so that no drop releases those of a committed result. That
stayed so after a rejection for discarded or expired rows, and after a commit whose result was unknown. The writer then removed the ledger's
record of the rows. An upload that committed after its timeout was not released either; it is the likely cause of the 0.95 MiB.

**Fix.** A permanent rejection releases the rows. After a commit or an upload with an unknown result, the writer has the ledger discard the
rows once it has dropped them. That changes nothing if the outcome was committed first, and rejects it otherwise.

**Options.** Discarding after every drop would race with the new rows of a merge that starts again.

**Cost.** Such a discard seals the segments of its rows.

**Tests.** `rows_that_follow_a_discard_are_freed_when_their_outcome_is_rejected` and
`rows_of_a_cancelled_commit_are_kept_only_with_their_outcome`.

## Rows that were dropped without a quorum

**Found by** the tester of the preceding fix.

**Symptom.** Two of three coordinators were down for 15 s while a query in its first 10 s waited for a site. The query got 503, and its
3.9 MiB of rows stayed in the quota with no ID to release. Version 0.2 does the same.

**Cause.** `Drop for UploadedChunks` proposed the release once, which fails without a quorum. The writer then removed the ledger's record
of the rows without discarding them.

**Fix.** The release is retried until it is committed, and the record stays until then. The rows that it names are the same as before:
those of no proposed outcome, or of a permanently rejected one.

**Test.** `rows_that_are_dropped_without_a_quorum_are_freed_after_the_recovery`.

## Open: rows that are committed out of order

**Symptom.** If a query that is not yet committed uploads rows during an election, and its coordinator then crashes, those rows can stay in the
quota until they expire.

**Cause.** Retried commits overtake each other. The ledger takes the earlier batch for a repetition, and does not record the queries of its rows.

**Failed attempt.** A writer committed the batches of a row segment one at a time. A tester found that with a round trip of 80 ms, 24 `records`
queries, 12 at a time, took 49 s instead of 7 s, and that healthy sites missed their timeout. It was reverted.

**Options.** The ledger could record a late batch, but cannot always prove that its query has not ended. Committing all waiting batches as one
is untried.

**Test.** `rows_that_are_uploaded_during_an_election_are_freed_after_a_crash` is expected to fail.

What stayed open here was [fixed later](../quota-and-order.md).
