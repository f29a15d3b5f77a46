# privacy-106: an answer reached a user who had lost access while it waited

**Found by** an independent tester of 0.4.

**Symptom.** A JWT without the query's group got 403 for the document, but its verdict and row count in the listing and the
summary. A request whose token was revoked while it waited, for up to an hour, got its answer.

**Cause.** The two routes lacked the check of groups. Only changes of the catalog checked a request's token a second time.

**Fix.** Such an entry has no verdict and no rows, and stays listed so that its owner can release it. Every successful response
of a query, an annotation, Beacon or VLM is replaced by 401 if the coordinator's catalog no longer has the token.

**Tests.** `test_token_that_has_lost_a_group_gets_no_verdict`, `test_request_whose_token_is_revoked_while_it_waits_gets_no_answer`.
