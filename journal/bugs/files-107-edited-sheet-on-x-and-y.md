# With `sex_column`, an edited sheet made X and Y partial

Found by three independent testers of 0.4. After an edit, or an urgent withdrawal whose data was refused, every query on X or Y was partial.

A worker read the sexes from the pinned sheet, which no longer existed. The catalog must not store sexes.

Registration now also pins one hash of all its people's names with their sexes, and a keyed hash of each name. A worker finds each person's row in the edited sheet by the second, and takes the sexes if they give the first.
That holds after a withdrawal, and after rows are added, moved or sorted. As first built, it had only the first hash, and compared the first rows. Sorting the rows by name would have needed no hash of each, but fails for an inserted row.

The first fix treated every sex as unknown, as the reports suggested. It was wrong: an unknown ploidy is the written one, so females' reference calls gave "absent" on Y, and the tester of the fix
got 5 alleles of 12 in place of 3 of 8 on X, in a complete answer. It was removed.

**No fix.** After an edit that changes a person's sex or deletes their row, the registered sexes exist nowhere, so X and Y are partial until a registration is accepted, as for any changed file. So they are after any edit for a dataset
that 0.4 registered or that was restored, because a backup has no hash of a name.

**Cost.** 9 bytes in the catalog for each person of a dataset with `sex_column`.

Pinning the edited sheet with the withdrawals was the other option. It would not help before the registration, and would activate values that no accepted registration has checked.

**Tests.** In `tests/datasets/test_edited_sheets.py`: `test_withdrawal_and_added_row_keep_the_ploidies`, `test_moved_and_inserted_rows_keep_each_persons_ploidy`, and
`test_changed_sex_or_deleted_row_gives_no_count_until_a_registration`.
