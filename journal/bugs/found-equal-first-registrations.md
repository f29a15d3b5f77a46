# One of two equal first registrations got 409

Found by the tester of the fix of loss-5.

**Cause.** An earlier request may commit after a later one if the result is equal. Two first registrations draw different keys, so their digests
of sample lists differed. A setting of the first one to end also looked like a change, and so did a running validation of the same request.

**Fix.** The comparison ignores the keyed digests, and compares the people under the active key. An equal result passes the check of the settings.

**Limit.** A request that continues in the background gets 409 if a possibly later one is already active or validating, because its own result is not known yet.

**Cost.** One keyed hash for each person when the rest of the two registrations is equal. The time was not measured.

**Test.** `equal_first_registrations_both_succeed_unless_their_people_differ`.
