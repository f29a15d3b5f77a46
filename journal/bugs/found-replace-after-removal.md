# `replace` after a removal left two voters

Found by the tester of the catalog. The command exited with 0.

**Cause.** It copied the role of a coordinator that the removal had demoted.

**Fix.** It ends with the new coordinator as a voter, or refuses.

**Cost.** A non-voter is replaced with `add --non-voter` and `remove`.

**Test.** `test_non_voter_is_not_replaced_and_cannot_force_a_new_cluster`.
