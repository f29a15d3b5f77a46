# The rows of a crashed coordinator stayed in their owner's quota

**Found by** the tester of the result store.

**Symptom.** A coordinator was killed after 14 of 23 MiB of rows. The takeover failed with `quota_exceeded`, and the 14 MiB stayed.

**Cause.** Only the writer's memory knew which rows belonged to a running query.

**Fix.** The writer reports each upload to the ledger. The query's ending releases those outside the segments of its outcome.
A successor that reaches the quota has the ledger release the rows of the other executors first. The ledger then seals their
segments, and rejects any outcome of that query that refers to one of them.

The test also found that `Transaction::list_entries` overflowed without a limit, if its transaction had written in the range.

**Options.** Releasing at each takeover would let two coordinators that are cut from each other discard each other's runs.

**Cost.** One Raft entry for each MiB of a running query's rows, in the background. A crash still leaves the last two uploads, and
the rows of a query in its first 10 s that is not committed yet, until they expire.

**Tests.** `rows_of_a_crashed_executor_are_freed_when_its_query_ends` and
`successor_that_needs_the_quota_discards_the_rows_and_the_outcome_of_a_former_executor`.

**Open.** `rows_of_an_uncommitted_query_are_freed_after_a_crash` is an expected failure. The ledger cannot tell such rows from those
of a result whose commit is still in flight. A fix needs the query's ID in each batch of rows, which changes a stored format; it was not attempted.
