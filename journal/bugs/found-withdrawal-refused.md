# A withdrawal from a sparse dataset was refused

**Found by** the tester of coverage; a regression. After an upgrade, the command that had registered the dataset failed, and the person stayed counted.

**Cause.** The check for panels ignored the active dataset, and `whole_genome` was not stored.

**Fix.** The active dataset's files are exempt, with the same targets and assembly, if somebody is withdrawn or `whole_genome` was set for them, which an unused field of the registration
record marks. A first version lacked that condition, so an undeclared panel passed every later registration; `unchanged_file_is_checked_against_a_later_annotation` failed.

**Test.** `test_whole_genome_is_needed_again_only_for_other_files_or_targets` in `test_inferred_gaps.py`.

## A removal skipped the check, and a withdrawal that added a file was refused

**Found by** a review of that fix. A panel that replaced a genome was accepted if the dataset lost any person.

**Cause.** Any fall in the number of people counted as a withdrawal, and the exemption applied to all files or to none.

**Fix.** A withdrawal is one that the sheet or the summary states. The check then runs on the files that are new, changed or have other targets. A summary's description
lists each file with a fault for that, and marks the files with their own targets.

**Limits.** A withdrawal that also adds an undeclared panel is refused for that file, and the error says how to withdraw without it. Accepting it without coverage would have
uncovered a whole summary.

**Cost.** About 40 bytes of description for each panel or exome. The removal of a file from an undeclared panel of 0.2 needs targets or `whole_genome`.

**Tests.** `test_withdrawal_coverage.py`.

## The refusal read as a success, and an erased column could not be withdrawn

**Found by** the tester of summaries.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The refusal said "The withdrawal is accepted with the files of the active dataset", and the person still counted. | Its wording. | It says that nobody was withdrawn, and names the active version of the summary. |
| After a person's column was erased from a sparse file, the sheet's line was refused as a typing error, and the request without it as a panel. | Without a summary, a sheet could name only the people of the new files. | It can name those of the active dataset, unless the registration adds a person, who can be the same one renamed. |

**Limit.** The next registration no longer knows the erased person, and asks to delete the line.

**Tests.** `test_withdrawal_can_drop_a_column_of_a_sparse_file` and `test_withdrawn_name_of_a_renamed_column_is_refused`.
