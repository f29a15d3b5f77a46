# An earlier registration cancelled a later one with the same body

Found by the tester of the catalog. A withdrawal that only the later request had read was lost.

**Cause.** Equal bodies counted as equal results, although the sample sheet can change.

**Fix.** That exception is undone.

**Cost.** The earlier of two equal requests gets 409 while the later one validates.

**Test.** `equal_first_registrations_both_succeed_unless_their_people_differ`.
