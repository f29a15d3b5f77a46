# A withdrawn person returned after their column of a summarized cohort was renamed

**Found by** the tester of the operator's tools. After `bcftools reheader`, the weekly routine accepted the sheet's former name and counted the person.

**Cause.** A multi-sample file was identified by its size and index too, so that a release could erase a column. A new header changes both.

**Fix.** The columns of a file are compared with those that its path had. A vanished person is renamed if the number of columns is equal, if a new name lies between their remaining neighbors,
or if the file has a new name and the others changed their order.

**Options.** Refusing every file that loses a withdrawn name and gains another would refuse the ordinary release that erases one person and adds others.

**Open.** A release that renames a column, moves it and changes the number of columns has the header of that ordinary release, and is accepted.
`test_withdrawn_column_that_moves_in_a_growing_cohort` is an expected failure. A comparison of genotypes was not tried.

**Cost.** A release that replaces a withdrawn person by a new one, or adds one between the same neighbors, is refused until the line is deleted from the sheet. The message says so.

**Tests.** `tests/interfaces/test_renamed_withdrawals.py`.
