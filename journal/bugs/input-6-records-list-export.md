# The export of `records` for a variant list mixed two tables

**Found by** the testers of the clients and of the operator's tools. TSV had rows of 19 cells under 23 titles, VCF had each present variant
twice, and Parquet aborted.

**Cause.** The exporter took its columns from the list's entries, and the route then appended the pages of records.

**Fix.** Each entry holds its own records, so the table has one row for each entry and record, and no page is read (`needs_pages`).
Exporting only the records would have lost the verdicts of the other entries. The table has six more columns.

**Cost.** A program that reads this export must accept the six further columns, and several rows for one entry.

**Test.** `test_records_of_a_list_have_one_layout`.
