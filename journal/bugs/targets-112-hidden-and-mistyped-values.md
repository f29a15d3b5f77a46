# Hidden values looked like a typing error, and a real one was not refused

Found by independent testers of 0.4. With the default `min_cohort_size`, a query for the affected said "nobody is genotyped", "check their spelling" and "Not covered by" beside 70 carriers whose values were hidden.
A lone `status=afected` in an undeclared column gave the same answer.

A value that no sheet shows was refused only beside one that a sheet does show. A lone one is now refused too, unless a site has not answered or a carrier has unknown values.
The first version also refused a right value that only the selected datasets lack, and a hit in a sites-only file; the model of `feature_pairs` showed both. So a query with `sites`, `datasets` or a hit
is answered, and a lone typing error in `none` still excludes nobody. The refusal cannot tell a
hidden value from a wrong one, which would disclose it, and says so.

Beside `unknown_values`, an answer omits `no_genotypes`. With `people`, an uncovered dataset is one in which no selected person is covered, and the command line now says that. The reason is dropped only when the answer is rendered: `combine: all` removes
`unknown_values` from its entries' reasons, so dropping it earlier could have left none, and given "absent".

Test: `test_lone_value_that_no_sheet_shows_is_refused_unless_a_carrier_can_have_it`.

## With `sites` or `datasets`

The exception was wider than its reason in one way, and narrower in another: it applied also if the selection had every dataset with the column, and not to `exclude_sites`, where a right value was refused.
It now applies exactly if the query leaves out a dataset that has the column and is open to the user.

**Open.** Only that dataset's sheet could then tell a typing error from a right value. Reading it would send a query to a site that the user has excluded, and that the query's audit record does not name.
The answer is inconclusive, and never wrong. `test_mistyped_value_is_refused_beside_an_unselected_dataset` is expected to fail.
