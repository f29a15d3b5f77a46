# watches-107: a waiting query showed a new dataset, and ended "absent" without it

**Found by** an independent tester of 0.4.

**Symptom.** A poll had catalog version N + 1 and a dataset with a carrier. The final document had N, and "absent".

**Cause.** A poll plans the query on the current catalog, and the round in flight committed the outcome of its older plan.

**Fix.** Before a poll shows a later version, it raises the query's `min_catalog_version`, which the commit of an outcome already
checks. The next round restores the parts of the unchanged sites. Letting each round check the catalog before its commit was
rejected: it needs a new precondition in the ledger, and repeats rounds that nobody has polled.

**Cost.** One commit for the first poll after each change of the catalog.

**Test.** `test_catalog_version_does_not_fall_after_a_poll`.
