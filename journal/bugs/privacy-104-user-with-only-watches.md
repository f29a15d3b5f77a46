# privacy-104: a user who had only watches could not be removed

**Found by** an independent tester of 0.4.

**Symptom.** The removal gave 404. A provider's user's watches read on for 90 days, and a name's next holder got the watches.

**Cause.** The route refuses a name that it does not know, and knew users only by tokens, queries and earlier removals.

**Fix.** It also knows the owners of watches.

**Test.** `test_user_who_has_only_watches_can_be_removed`.
