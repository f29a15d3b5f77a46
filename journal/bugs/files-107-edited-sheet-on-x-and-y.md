# With `sex_column`, an edited sheet made X and Y partial

Found by three independent testers of 0.4. After an edit, or an urgent withdrawal whose data was refused, every query on X or Y was partial.

A worker read the sexes from the pinned sheet, which no longer existed. The catalog must not store sexes.

Registration now also pins one hash of all samples with their sexes. A worker takes the edited sheet if its first rows still have that hash, which holds after a withdrawal and after added rows.

The first fix treated every sex as unknown, as the reports suggested. It was wrong: an unknown ploidy is the written one, so females' reference calls gave "absent" on Y, and the tester of the fix
got 5 alleles of 12 in place of 3 of 8 on X, in a complete answer. It was removed.

**Still open.** After an edit that changes a sex, or moves or deletes a row, and for a dataset that 0.4 registered, X and Y are partial until a registration is accepted, and the status names the sheet.
A worker has no names with which to find a moved row's person.

Pinning the edited sheet with the withdrawals was the other option. It would not help before the registration, and would activate values that no accepted registration has checked.

**Tests.** In `tests/datasets/test_edited_sheets.py`: `test_withdrawal_and_added_row_keep_the_ploidies`, `test_reordered_sheet_gives_no_count_without_the_sexes`, and
`test_reordered_sheet_keeps_x_complete`, which is expected to fail.
