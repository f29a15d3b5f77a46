# One misplaced `no` let a misplaced withdrawal pass

Finder: a review of the previous change to sheets.

| Showed | Cause | Fix |
| --- | --- | --- |
| Under `sample,age,withdrawn`, the row `P25,no,` let `P29,yes,` pass. A column of text had the same fault. | One `no` made any column one of yes and no. | Numbers beside `no` must be at most two codes such as -9 or 99. A `no` counts by itself only in a row that has a value in `withdrawn`. |
| `sequenced or not; withdrawn` withdrew nobody. | A negation reached across punctuation. | It applies within its phrase. |
| `no withdrawal of consent` and `withdrawn: no` refused a sheet. | Only `not`, `non` and `never` were negations. | `no` before the noun, and `no` as the whole answer, are too. |

Rejected: any `no` beside the word as a negation, which loses `withdrawn: no contact` and `consent: no; withdrawal in 2024`.

The tester of this fix found two regressions. `withdrawn 2024-03-01 consent: no` counted as denied, so only four exact questions can be
denied now, and none in a cell with `yes`. A column of yes and no with the codes 88 and 99 was refused, so any number is a code if three
quarters of the column are yes and no. The next tester had a column of mostly `not tested` refused; such values now count as missing.
Accepting every column with one other value was rejected, because a constant column, such as the cohort, would hide a misplaced `yes`.

Cost: a column of categories in which yes and no are at most a tenth, or occur only in a minority of rows that lack `withdrawn`,
needs `no` in the `withdrawn` of its rows with `yes`. A column in which misplaced values are more frequent cannot be told from one of yes, no and other answers.

Test: `row_that_may_be_a_withdrawal_is_applied_or_refused`.
