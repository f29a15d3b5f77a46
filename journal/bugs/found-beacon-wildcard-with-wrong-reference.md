# Beacon said false for a wrong REF with ALT `N`

Finder: the tester of the clients. Cause: a wildcard turns the request into a region with a filter, and only a variant target was checked against the reference.

Fix: a filter with one position and a REF of plain bases is checked too, and is refused with `reference_mismatch`. This also covers the native `filter`.

Cost: one lookup in the reference while such a query is planned. A filter can no longer select a record by a REF that contradicts the reference at its only position.

Test: `test_beacon_checks_the_reference_bases_of_a_wildcard`.
