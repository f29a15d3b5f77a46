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

## What has no fix

Take a query for `status=case` that selects a dataset of controls, beside an unselected one. If that one has cases, the value is right; if it has none, it is a typing error. The two federations differ only in a sheet
that the query does not consult. So a rule either treats them alike, or learns about that sheet.

| Option | Why it loses |
| --- | --- |
| Read the sheet when the selected ones lack the value | An unconsulted dataset is promised not to be read. With an audit record, the steward of a site that the user excluded learns of the query; without one, the site's data is used unseen. |
| Keep each column's values, or their hashes, on the coordinators | Cells of a sheet would be on central disks and in backups, beyond `cache_ttl_s` and a pause. The hash of a short word hides nothing. |
| Ask only the workers that have the sheet in memory | The same unseen use, and the same query is refused or answered by chance. |
| Refuse both | Built first. A count by site then fails at each site without cases, and so does `none` with a value that only others have, although the data decides both. |
| Answer both | Chosen. The answer is inconclusive, and is true of the consulted datasets. |

An admin who declares the column publishes its values, and each typing error is then refused without a read.

A second reading looked for a fifth option, and found that none can exist. A fix must refuse `cse` and answer `case`, although the two requests and all consulted data are the same up to that word. Its result then depends on the
unselected sheet, however it learns of it: one query for each guess would list the values of a dataset that the answer names as unconsulted, without a record in its site's audit log. So the fix would itself be a leak.
Guessing from the spelling does not escape this: `BRCA2` is one edit from `BRCA1`, and `type_2` from `type_1`.
No answer is wrong meanwhile. A required value that nobody has selects nobody, which is never "absent", and an excluded one excludes nobody, which is true of the consulted people.

The case is therefore among those without a fix, and no longer a known issue. `test_value_of_only_an_unselected_dataset_is_answered` requires the answer, and
`test_answer_does_not_show_whether_an_unselected_dataset_has_a_value` that both words get the same one. It replaces the test that was expected to fail.
