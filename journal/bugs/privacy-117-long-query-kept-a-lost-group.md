# A query with a long timeout kept a group that its user had lost

**Found by** an independent tester of 0.5. A query with `timeout_s` 86400 waited for a site. Its user lost a group, a dataset of that group was registered, and the coordinator restarted. The answer counted that dataset's carriers.

**Cause.** Only a query with `wait_for_sites` lost groups when it was planned again.

**Fix.** Every repeated plan has only the groups of its owner's unexpired tokens. A provider cannot be asked, so a JWT that lacks a group is refused a query with a `timeout_s` above 600, as it is a waiting one.
A plan that is not repeated keeps the datasets that its user could read at the submission.

**Tests.** `test_query_with_a_long_timeout_is_planned_again_without_a_lost_group`, `test_token_that_has_lost_a_group_gets_no_verdict`.
