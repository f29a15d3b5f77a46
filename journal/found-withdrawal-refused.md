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

**Limits.** A withdrawal that also adds an undeclared panel is refused for that file, and the error says that the active files are accepted. Accepting it without coverage would have
uncovered a whole summary. In a dataset that was sparse before, or that 0.2 registered, a withdrawal can rewrite any file of a summary unchecked, because the catalog lacks its columns.

**Cost.** About 40 bytes of description for each panel or exome. The removal of a file from an undeclared panel of 0.2 needs targets or `whole_genome`.

**Tests.** `test_withdrawal_coverage.py`.
