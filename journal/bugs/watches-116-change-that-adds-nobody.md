# watches-116: a watch could not tell new data from another new version

**Found by** independent testers of 0.5 (the first three rows), and by reading.

| Trigger | Symptom |
| --- | --- |
| A watch is created while a file is missing for some seconds. | An event from 0 when it returns, because the report of the changed file is a version after the baseline. |
| A withdrawal leaves a class below `min_cohort_size`, which hides the value of an unselected carrier. | `possible_hit`, although nobody is new. |
| A withdrawal in the sheet, and then in a new summary. | `unseen_withdrawal` for every watch with a carrier, because that person was counted twice. |
| With `people`, one sheet withdraws a carrier, and selects or reinstates another. | No event and no error, because the files were equal, or the number of withdrawals. |
| A carrier withdraws, and the same release adds one with an unknown value. | No event and no error with `people`, because the hit only seemed less certain. |

**Cause.** Every commit of a dataset is a new version, and a watch guessed its meaning from the files and from the number of withdrawals.

**Fix.** Each commit states it, in `Dataset::lineage`: the latest version that can have added a hit, and the number of commits with a withdrawal. A withdrawal, a changed file, and the service's own updates
other than a new read keep the former. So does a registration whose files, settings and counted people are those of the active dataset, and whose sheet differs only in `withdrawn`.

At first, only a sheet's withdrawals were counted. A tester showed that a summary without a sheet then replaced a carrier in silence (`test_summary_that_withdraws_a_carrier_and_adds_another_gives_an_error`).

- The baseline compares that version.
- Between two versions with the same content, only a higher count gives an event. A reason that appears then is not stored, so the next new data gives a `possible_hit`: it can hide a carrier from then on.
- If both have changed, any finding that has not risen gives `unseen_withdrawal`, also one without a count.

| Option | Outcome |
| --- | --- |
| The request's `arrival`, which those commits keep already | Rejected. A long validation arrives before the baseline and commits after it. |
| No possible hit after any registration with a withdrawal and equal files | Rejected. The sheet can have cleared a carrier's value too. |
| A hash of only the queryable values | Rejected. For a small dataset, it could be searched. It covers names and all other columns, like the sheet's own hash, and backups omit it. |
| No event for a higher count either | Rejected. A withdrawal can make a variant rare or a value visible, and the query then says "present". |

**Cost.** Three fields in the catalog, and one more hash of each sheet with queryable columns. After a new summary, a cleared row of a withdrawn person, or a change of the leader in between, the watch cannot know, and gives the possible hit.

**Tests.** The last three in `tests/watches/test_possible_hits.py`, `test_withdrawal_that_a_new_summary_repeats_gives_no_error`, and `rise_of_a_count_can_be_hidden_only_by_new_withdrawals_beside_new_content`.
