# A short row or another title lost a withdrawal

**Found by** the tester of the clients. `P3,yes` under `sample,sex,withdrawn` was accepted if the middle column was otherwise empty, had
a 0, or held yes and no. So were the title `widthdrawn`, and the value `withdrawn` in a column `consent`.

**Cause.** A short row was judged by the statistics of the column in which its `yes` landed.

**Fix.** A row that ends with a true value before `withdrawn` is refused, whatever that column holds. Only a `1` among other numbers, in a sheet
whose rows are all short, is accepted. Also refused are a title within two edits of `withdrawn` in place of that column, and, in a row whose
`withdrawn` is empty, the value `withdrawn`, a `yes` among sexes or numbers, and one under a similar title.

**Cost.** Such a row of a person who has not withdrawn needs `no` in `withdrawn`. Registered sheets are still read.

**Test.** `row_that_may_be_a_withdrawal_is_applied_or_refused`.
