# The next holder of a user's name could read a query of the former holder

**Found by** the tester of the core.

**Symptom.** A coordinator was paused between the authentication of a query and the end of its planning, and the user was removed
meanwhile. The next holder of the name listed and read that query.

**Cause.** Ownership compares the time of the ID with that of the removal, and the ID is created after the planning.

**Fix.** After it has created the ID, the engine compares the removal time of the local catalog with that of the catalog which
authenticated the user, and gives 401 if they differ. By the code, a slow commit of the removal had the same effect, so the removal
time is now raised if the ledger clock advanced during that commit. No test covers this second case.

**Cost.** Sometimes a second commit for a removal.

**Test.** `query_of_a_user_who_was_removed_after_the_authentication_is_refused`.
