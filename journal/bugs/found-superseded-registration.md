# `dataset add` succeeded although its registration was cancelled

**Found by** the tester of the operator's tools. A second `dataset add` cancelled a long validation, and the first command exited 0
without its new files and its withdrawal.

**Cause.** The command polled by dataset ID, and took any `active` for its own. No document said which request it described.

**Fix.** The document has a `registration_id`, and the client fails if a poll shows another one than its 202. The ID is made from the
request's arrival, which the catalog already stores. The attempt's number would not do, because a takeover changes it.

**Cost.** A command also fails if its registration succeeded and was replaced between two polls. A coordinator of 0.2 states no ID.

**Test.** `test_superseded_registration_fails`.
