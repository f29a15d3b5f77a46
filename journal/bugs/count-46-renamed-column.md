# A withdrawn person returned after their column of a summarized cohort was renamed

**Found by** the tester of the operator's tools. After `bcftools reheader`, the weekly routine accepted the sheet's former name and counted the person.

**Cause.** A multi-sample file was identified by its size and index too, so that a release could erase a column. A new header changes both.

**Fix.** The columns of a file are compared with those that its path had. A vanished person is renamed if the number of columns is equal, if a new name lies between their remaining neighbors,
or if the file has a new name and the others changed their order.

**Options.** Refusing every file that loses a withdrawn name and gains another would refuse the ordinary release that erases one person and adds others.

**Regressions.** The tester of this fix found two.

- A false refusal named no line, and could come months after the release that caused it. Both refusals now name the sheet's lines, and no person.
  The suspicion stays stored: otherwise a withdrawal that follows a renaming would silently have no effect.
- The remedy, to delete the line, reinstated the person if an older version was then registered. The message now says to edit a copy of the sheet, and to use that for the
  new version only. This is not enforced: an older version with a sheet that lacks the line is a valid reinstatement.

**Open.** A release that renames a column, moves it and changes the number of columns has the header of that ordinary release, and is accepted.
`test_withdrawn_column_that_moves_in_a_growing_cohort` is an expected failure. A comparison of genotypes was not tried.

A renaming in only one of a person's files is accepted too (`test_withdrawn_person_who_is_renamed_in_one_of_two_files`, an expected failure). A refusal was not implemented:
after a true replacement of the column it would have no remedy, because the other file needs the line.

**Cost.** A release that replaces a withdrawn person by a new one, or adds one between the same neighbors, is refused until the line is deleted from the sheet. The message says so.
This includes a release that drops the last column and appends others. A later withdrawal of the dropped person is refused too, and blocks the sheet's other withdrawals,
even urgent ones, until that line is deleted. `--rebuild` does not clear the suspicion.

**Tests.** `tests/withdrawals/test_renamed_withdrawals.py`.
