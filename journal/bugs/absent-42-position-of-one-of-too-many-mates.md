# A dataset with over 500,000 unpaired breakends lacked their mates' positions

**Found by** the developer of the limit of outage-36. A region without a filter, or a structural variant other than a breakend, was "absent" at such a mate, as in version 0.2.

**Cause.** The dataset kept only the contigs of the mates.

**Fix.** It keeps about 250,000 ranges that contain all mates and junctions, by closing the shortest gaps between them. They apply to every query that a mate applies to, and nothing applies outside them.

**Options.** Applying the contigs to every query would make each region without a hit inconclusive for the whole federation. Refusing the dataset would exclude 450 ordinary genomes of a one-record caller.

**Cost.** A range has no record, so it ignores withdrawals in the sheet, `people` and `pass_only`. For a million evenly random mates, the ranges cover about 40% of the genome by calculation.
What a development build of 0.3 stored with only the contigs keeps them until the summary is written again, or the dataset of files is removed and registered.

**Test.** `test_dataset_with_too_many_mates_keeps_their_ranges` in `test_structural_calls.py`.

**Manta's joint files.** For two breakends of equal orientation, Manta writes each POS at the left end of their homology and each mate at its right end, so both counted as unpaired.
Two records with the same shift now pair if each MATEID is the other's ID, so only their POS counts, as in a single-sample file: `test_joint_pair_with_homology_has_no_unpaired_mate`.
A first version required only some MATEID. The tester of summaries then got "absent" at a mate that was filtered out, beside another person's pair: `test_shifted_record_with_another_id_is_not_the_mate`.

**Splitting the dataset.** The tester of outage-36 registered the same ID with fewer files, and the mate stayed "absent": the reused inspections had lost their links.
Such a dataset now reads all its files again if one of them is removed or changed, which costs the time of a first registration.
`test_dataset_regains_its_mates_without_the_file_that_has_too_many` in `test_structural_calls.py` shows it.
