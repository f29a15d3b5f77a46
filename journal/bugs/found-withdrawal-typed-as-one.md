# The sheet row `P2 1,,` lost its withdrawal

**Found by** the tester of the sample sheets.

**Cause.** A `1` behind a space counted as a possible withdrawal only in a row without delimiters, because `Patient 1` is an ordinary name.

**Fix.** An unknown sample with a word `1` is also refused if the text before one of its separators is a person of the dataset.

A withdrawal whose name has a spreadsheet's apostrophe or another Unicode form was already refused as unknown.

**Cost.** A sheet with an unknown sample that is really named `P2 1` is refused if the dataset has `P2`.

**Test.** `row_that_may_be_a_withdrawal_is_applied_or_refused`.
