# limits-105: a change of the catalog charged a submission twice

**Found by** an independent tester of 0.4.

**Symptom.** A user's first list of 600 variants got 429 under a budget of 1,000, because somebody else got a token meanwhile.

**Cause.** The provisional run was charged, and so was its repetition on the new catalog.

**Fix.** A submission reserves the amount. It is charged at its commit, or when it is abandoned on a confirmed catalog, which gives
it an audit record. A run on an outdated catalog, and one that loses to its own idempotency key, return it.

**Test.** `test_catalog_change_during_a_submission_does_not_charge_it_twice`.
