# A dataset with over 500,000 unpaired breakends lacks their mates' positions

**Found by** the developer of the limit of outage-34. A region without a filter, or a structural variant other than a breakend, can be "absent" at such a mate, as in version 0.2.

**Cause.** The dataset keeps only the contigs of the mates.

**Open.** Applying those to every query would make each region without a hit inconclusive for the whole federation. A fix needs the links in pages of the summary, by the mate's position, which is a new part of the format and was not built.

**Test.** `test_unfiltered_region_at_one_of_too_many_mates` in `tests/known_bugs/test_wrong_absent.py`, which is expected to fail.

**Splitting the dataset.** The tester of outage-34 registered the same ID with fewer files, and the mate stayed "absent": the reused inspections had lost their links.
Such a dataset now reads all its files again if one of them is removed or changed, which costs the time of a first registration.
`test_dataset_regains_its_mates_without_the_file_that_has_too_many` in `test_structural_calls.py` shows it.
