# An erasure missed some results

**Found by** the tester with the history checker, a tester of the result store, and a tester who followed up leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `interim` and a waiting `POST` had an erased site's counts. | Only a stored frame was checked. | Every document is checked after it is rendered. |
| A query of 0.1 was served during the import. | The import returned its record unchecked. | It checks first, and keeps only the audit record. |
| The rows of a batch that moved to another segment stayed on disk. | They follow the committed length, and no summary has their sites. | Once any site is erased, a holder rewrites each sealed copy that is longer than its segment. |

**Options.** The store could refuse a running query itself, but its executor and a takeover read it there, so it would never end.

**Cost.** After an erasure, one rewrite for each failed batch. `pending_rewrite_segment_count` does not count these.

**Open.** Results that 0.1 wrote into the Raft log stay there until later writes purge it.

**Tests.** `erasure_applies_to_running_queries`, `erasure_applies_to_a_query_that_is_not_imported_yet` and
`erasure_removes_a_batch_that_did_not_commit`.
