# A hand-edited sheet lost a withdrawal

Found by the tester of answers (the quotation mark) and the tester who followed those leads (the delimiter).

## Symptom and cause

`patient_18  yes`, typed with spaces as the manual printed it, was one cell: an unknown sample that is not withdrawn. Unknown samples
are allowed, so the command succeeded and the patient was counted. Ditto marks in two rows quoted the second row into a cell, whose line
break was trimmed before the check for it.

## Fix

Refusing every sample with a space would refuse real names, and splitting the row would guess. So the parser marks the row, and
registration and `summarize` refuse it unless the dataset has a sample of exactly that name. Line breaks are found before trimming. The
manual's example is now valid CSV.

The same loss has three more forms, which are refused while the row's `withdrawn` is empty: `yes` one column too far, in a column that
otherwise holds categories; `male yes` in a row that ends early; and two ditto marks in one row. These checks apply only to new sheets,
so workers still read those that 0.2 registered.

A `yes` that lands in another yes/no column, or in an otherwise empty one, is a valid row, and cannot be recognized.

Cost: a sheet can be refused for a legitimate row, which `no` in `withdrawn` settles.

## Test

`row_that_may_be_a_withdrawal_is_applied_or_refused`, through both commands.

## Found by the tester of this fix

It refused too much: `smoker` with yes, former and never, even without a column `withdrawn`. A `yes` in a full row is now suspect only if it is the
column's only one or under a tenth of its values. And it missed nine forms, the worst being a commented-out row of titles above the real one, which
lost every withdrawal. Those are refused now, and the same test has both kinds.

A second tester found that this had gone too far: two `yes` among three sexes passed. A `yes` among sexes or numbers is now always refused. An age of 1
in a short row, and a note with the words "sample withdrawn", are accepted again.
