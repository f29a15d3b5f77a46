# watches-111: a waiting query failed against 600 s when its site resumed

**Found by** an independent tester of 0.4.

**Symptom.** A query with `wait_for_sites` had 86,400 s, and its paused site needed 1,372 s. At the resumption it failed with
`plan_too_large`, "timeout_s is 600".

**Cause.** The check used the default timeout of ordinary queries, and ran again in each round and each poll.

**Fix.** It uses the waiting default, and only at the submission. A round gets at least twice the time that its slowest site needs.

**Test.** `test_site_that_needs_longer_than_a_round_does_not_fail_the_query`.
