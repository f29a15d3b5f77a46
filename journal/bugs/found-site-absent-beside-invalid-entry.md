# A site was absent for a list with an invalid entry

**Found by** the [naive model](../verify-4-naive-model.md). A site had `"exists": false` for a list of which one entry did not lift to its dataset.
Beside another dataset that could answer that entry, it rightly had `null`.

**Cause.** An entry that no dataset can answer has an error and is not planned, so no dataset seemed to lack it.

**Fix.** With an invalid entry, a site without a hit has `null`, like the list, and `result.datasets` has only the datasets with a hit.

**Cost.** One mistyped entry makes the sites without a hit inconclusive. The other entries keep their verdicts.

**Test.** `no_site_or_dataset_is_absent_for_a_list_with_an_invalid_entry`.
