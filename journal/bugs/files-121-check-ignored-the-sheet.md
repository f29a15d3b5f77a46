# `summarize --check` ignored `--samples`

**Found by** an independent tester of 0.5. It printed "up to date" for a summary with a person whom the sheet withdraws.

**Cause.** It compared only the files.

**Fix.** It checks the sheet as an update does, and fails if that would withdraw or reinstate somebody.

**Test.** `test_check_reports_a_withdrawal_that_the_summary_lacks`.
