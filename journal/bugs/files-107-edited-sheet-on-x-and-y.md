# With `sex_column`, an edited sheet made X and Y partial

Found by three independent testers of 0.4. After an edit, or an urgent withdrawal whose data was refused, every query on X or Y was partial.

A worker read the sexes from the pinned sheet, which no longer existed. The catalog must not store sexes.

The first fix treated every sex as unknown. Its test then showed "absent" on Y from females' reference calls, and a male's `1/1` on X would count two alleles again. So registration now
also pins one hash of all samples with their sexes. A worker takes the edited sheet if its first rows still have that hash, which holds after a withdrawal and after added rows.
Only after another edit, or for a dataset that 0.4 registered, are the sexes unknown, and Y then has no witness.

Pinning the edited sheet with the withdrawals was the other option. It would not help before the registration, and would activate values that no accepted registration has checked.

**Tests.** `test_withdrawal_and_added_row_keep_the_ploidies` and `test_reordered_sheet_gives_unknown_ploidies` in `tests/datasets/test_edited_sheets.py`.
