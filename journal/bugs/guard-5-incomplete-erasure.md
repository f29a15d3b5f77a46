# An erasure missed some results

**Found by** the tester with the history checker, a tester of the result store, and a tester who followed up leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `interim` and a waiting `POST` had an erased site's counts. | Only a stored frame was checked. | Every document is checked after it is rendered. |
| A query of 0.1 was served during the import. | The import returned its record unchecked. | It checks first, and keeps only the audit record. |
| The rows of a batch that moved to another segment stayed on disk. | They follow the committed length, and no summary has their sites. | Once any site is erased, a holder rewrites each sealed copy that is longer than its segment. |

**Options.** The store could refuse a running query itself, but its executor and a takeover read it there, so it would never end.

**Cost.** After an erasure, one rewrite for each failed batch. `pending_rewrite_segment_count` does not count these.

**Tests.** `erasure_applies_to_running_queries`, `erasure_applies_to_a_query_that_is_not_imported_yet` and
`erasure_removes_a_batch_that_did_not_commit`.

## Results of 0.1 stayed in the Raft log

**Found by** the tester of the operator's tools.

**Cause.** Version 0.1 committed results as log entries. The log is purged only by size, and a purged entry stays in the store's files.

**Fix.** After the import, each coordinator purges its log past the last such entry. The log's writer then copies the rest to a new
store, and replaces the old one. An erasure is pending until then.

**Options.** Dropping the entries at the migration would remove the log before a checkpoint covers it. Rewriting the store at a
reopening of the replica would stop a cluster of which one voter is down.

**Cost.** Once for each coordinator, the log's writes wait for the copy. A voter that is down meanwhile needs a snapshot.

**A first fix missed a log that 0.2 had purged,** which a later tester of the ledger showed: it marked a log only when it saw such an entry.
Each purge now records whether the files can hold one, and a purged log without that record is rewritten once, also in a cluster that
never ran 0.1. That copies the retained entries, 16 to 20 MiB by default.

**Tests.** `test_erasure_after_upgrade` and `start_undoes_an_interrupted_replacement`.
