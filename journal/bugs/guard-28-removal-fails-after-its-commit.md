# `dataset remove` and `site remove` failed with 404 after their own removal

**Found by** a tester of the operator's tools.

**Symptom.** A coordinator restarted while a committed removal waited for a paused worker. The command's retry got 404 at once, before
the removal was in force.

**Cause.** A 404 did not wait, and the client could not tell its own removal from a mistyped ID.

**Fix.** The deletion of a missing dataset or site gives its 404 once the current catalog is in force. The client first reads the resource,
and accepts a 404 if it existed. That also covers assemblies and tokens.

**Rejected by argument:** accepting each 404 after a retry. The revocation of a mistyped token would succeed during an election.

**Cost.** One more request for each removal. A 404 can wait for the lease of a silent worker.

**Test.** `test_removal_succeeds_if_its_coordinator_restarts_after_the_commit`.
