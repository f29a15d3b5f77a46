# A withdrawal from a sparse dataset was refused

**Found by** the tester of coverage; a regression. After an upgrade, the command that had registered the dataset failed, and the person stayed counted.

**Cause.** The check for panels ignored the active dataset, and `whole_genome` was not stored.

**Fix.** The fault is accepted if the active dataset has each file, with the same targets and assembly. A file or summary can have changed if the dataset loses people.
It also needs a withdrawal, or an earlier `whole_genome`, which an unused field of the registration record marks. A first version lacked that condition,
so an undeclared panel passed every later registration; `unchanged_file_is_checked_against_a_later_annotation` failed.

**Cost.** A registration that also adds files is still checked. The catalog lacks the own targets of a summary's files, so a change of those in a withdrawal,
or after an accepted fault, is not checked.

**Test.** `test_whole_genome_is_needed_again_only_for_other_files_or_targets` in `test_inferred_gaps.py`.
