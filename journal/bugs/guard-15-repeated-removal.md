# A repeated removal of a coordinator failed

Found by the tester of the operator's tools. A second `coordinator remove` or `replace` gave 422, and the command repeats its request by itself after a timeout.

**Cause.** A former member was refused like a mistyped address.

**Fix.** The removal of an address that has ever been a member succeeds.

**Cost.** The removal of a mistyped address succeeds without an effect if that address was once a member.

**Test.** `test_removal_of_coordinator_can_be_repeated`.
