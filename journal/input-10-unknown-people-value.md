# A misspelled value of `people` was ignored

**Listed** among the known bugs without a script: beside a valid value, an unknown one selected nobody, and the answer could be "absent".

**Cause.** The catalog has only the names of columns. Their values stay on the workers.

**Fix.** Each result names the values that its dataset lacks. If all datasets lack one, and have another of that column, the query fails with
`unknown_value`. If they lack all, the answer was inconclusive already, and stays so.

**Options.** Values in the catalog would allow a refusal before the query starts, but would put sheet contents on the coordinators' disks.

**Cost.** A valid value that only unconsulted datasets have must be left out of the query. A worker of 0.2, or an incomplete site, counts as having
every value.

**Test.** `test_misspelled_value_beside_a_valid_one_fails_the_query`.
