# A sheet's names had lost their leading zeros

Found by the tester of the operator's tools.

A spreadsheet turned `0990` into `990`. Rows of unknown samples are allowed, so half of the people had no attributes, and `people: status=affected`
was "absent" for an affected carrier.

With `queryable_columns`, registration now refuses an unknown name of digits that, with leading zeros, is a person without a row. Matching the two
was rejected, because a sheet can list people of other datasets, among them a real `990`. So was refusing every sheet with both unknown rows and
people without rows, which is ordinary. Other misspellings are not recognized.

Cost: one hash for each padded width of an unknown name of digits. A sheet is also refused if its `990` is another person and `0990` has no row.

Test: `test_sheet_whose_names_lost_their_leading_zeros_is_refused`.
