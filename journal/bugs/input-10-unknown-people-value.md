# A misspelled value of `people` was ignored

**Listed** among the known bugs without a script: beside a valid value, an unknown one selected nobody, and the answer could be "absent".

**Cause.** The catalog has only the names of columns. Their values stay on the workers.

**Fix.** Each result names the values that its dataset lacks. If all datasets lack one, and have another of that column, the query fails with
`unknown_value`. If they lack all, the answer was inconclusive already, and stays so.

**Options.** Values in the catalog would allow a refusal before the query starts, but would put sheet contents on the coordinators' disks.

**Cost.** A valid value that only unconsulted datasets have must be left out of the query. A worker of 0.2, or an incomplete site, counts as having
every value.

**Test.** `test_misspelled_value_beside_a_valid_one_fails_the_query`.

## Found by the tester of this fix

A valid value failed a query, or one part of a split list, if only a dataset without the target's contig had it. Such a dataset has no task,
so it reported no values.

**Fix.** Before the query fails, an existence query of one base asks each consulted dataset without tasks for its values.

**Options.** Assuming that such a dataset has every value is simpler, but one gene panel would then hide a misspelling on most contigs.

**Cost.** That query adds up to 5 s. With several values for a column, the audit record also names those datasets' sites. One that does not
answer, or is of another assembly, counts as having every value.

**Test.** `test_value_of_people_is_looked_for_in_datasets_without_the_contig`.
