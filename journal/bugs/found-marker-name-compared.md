# A marker name invalidated explicit coordinates

Finder: the tester of lists.

`SNP` or `MarkerName` with exchanged alleles or an unlifted position gave "several variants".

Cause: the name was compared as a second variant.

Fix: beside titled coordinates it is not compared. The role of `ID` was rejected: a `Proxy` column would then be queried instead of `SNP`.

Cost: none known.

Test: `marker_names_beside_coordinates` in `tests/lists/cases.toml`.
