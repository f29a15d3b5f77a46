# The automatic read after an upgrade harmed or skipped datasets

**Found by** an independent tester of 0.4. It used up a site's daily bytes on each day, never read a dataset whose last replacement was rejected, and `register-summaries` took that replacement's assembly.

**Cause.** The read ignored the limit and kept no progress. A rejected registration counted as a running one. A dataset's document had only the site and the assembly of its last request.

**Fix.** Files are read while the bytes that the ledger has granted today, plus their sizes, are within a quarter of the limit. Half, as for annotation, would have stopped annotation for days. The leader keeps the inspections between days, and logs a refusal for a file that cannot fit. Only a validating registration delays it. The document has `active_site` and `active_assembly`.

**Limit.** A new leader starts a dataset again, within the same limit.

**Test.** `test_evidence_of_0_4.py`.
