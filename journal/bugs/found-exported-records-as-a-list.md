# The exported records of a list were not a list

Finder: a tester.

Given back as `--variants-file`, the TSV export of a list's `records` got "invalid contig" for each entry without a record.

Cause: titled coordinates take precedence over a column of variants, and here they are those of the record, which can be empty.

Fix: a table with the titles `input`, `variant`, `verdict` and `contig` is read by its variants, as the other exports of a list are. It has no cost.
At first the titles were joined with spaces, so that `Input variant` before `Verdict` refused a table; see `titles_that_resemble_an_export`.

Tests: `test_exported_records_are_a_variant_list`, and `exported_records_of_a_list` in `tests/lists/cases.toml`.
