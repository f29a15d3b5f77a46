# `summarize` could not update a summary without links

**Found by** the tester of structural variants. It was a regression of absent-33, and failed with "Pop: UnexpectedEnd".

**Cause.** The encoding of `FileState` changed, and `STATE_VERSION` did not.

**Fix.** It is 6, so all files are read again once.

**Cost.** The next `summarize` of an existing summary reads every file again.

**Test.** `test_summary_whose_state_has_no_links_is_updated` in `test_structural_calls.py`.
