# watches-110: one site's byte rate stopped a watch at every site

**Found by** an independent tester of 0.4.

**Symptom.** A steward set `max_bytes_per_second`, and a watch of a long region got `plan_too_large`. A healthy site's new carrier
gave no event. If the error then cleared while that site was paused, the event was lost.

**Cause.** After an error, one query had all sites, and was refused as a whole. Only the error recorded that a site was still due.

**Fix.** Each watch has [its own inputs](../watch-inputs.md) for each site, which only that site's answer advances. A query that is
too large is halved by sites, so only the slow ones give the `error`. They are planned again every 10 s, without a read. Any other
error is tried again after 10 minutes, because its cause need not be among the inputs.

**Test.** `test_site_that_is_too_slow_fails_only_its_own_counts`.
