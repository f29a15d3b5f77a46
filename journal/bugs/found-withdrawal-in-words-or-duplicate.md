# A duplicate row or a phrase lost a withdrawal

**Found by** the tester of summaries and by a review.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `P3,yes` below `P3,yes,no` was accepted. | An equal duplicate was dropped before the check for short rows. | Duplicates are checked too. |
| The cells `P3 withdrawn` and `consent withdrawn` withdrew nobody. | Only the whole value `withdrawn` was recognized. | A cell that starts or ends with that word, or has it beside `consent` or `study`, is refused unless it is negated. |
| A column of yes, no and -9 was refused. | Any number made `yes` unexpected. | A column with `no` or `false` is not numeric. |

**Cost.** A note such as `drug withdrawn` needs `no` in the row's `withdrawn`. `alcohol withdrawal` does not. Registered sheets are still read.

**Test.** `row_that_may_be_a_withdrawal_is_applied_or_refused`.
