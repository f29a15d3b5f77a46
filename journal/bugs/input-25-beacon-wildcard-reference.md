# Beacon denied a variant with a wrong REF of several bases

Finder: the tester of the clients, as a lead.

`start=499&end=502&referenceBases=TCA&alternateBases=N` gave `exists: false` where the reference has `GCA`.

Cause: with `end`, only a REF of one base was checked.

Fix: a filter's REF of several bases is checked against a region of the same length. Limiting the position, as for one base, was rejected:
it loses the left-aligned variants of a repeat.

Cost: a native query with such a region and `filter.reference` is refused too.

Test: `test_beacon_checks_several_reference_bases_of_a_wildcard_with_an_end`.
