# A cohort with the `person` `aggregate` counted as one person

**Found by** an independent tester of 0.4, as a lead. A file of three people gave one carrier, without a warning.

**Cause.** `aggregate` means "no single owner" only for a sites-only file. For a file with genotypes it was a name, and `person` makes all samples one. A steward who fills the column for every row gets that.

**Fix.** Registration and `summarize` refuse it for a file with genotypes. Ignoring it would have changed the people of a registered dataset without notice.

**Test.** `test_people_with_genotypes_do_not_become_one_aggregate`.
