# Unchanged sheets were parsed again in each `cache_ttl_s`

Found by an independent tester of 0.4, with 40 sites of 75,000 people and a column of ICD codes. After each `cache_ttl_s`, queries with `people` were partial for 10 to 25 s,
and the workers used 137 CPU s.

The generalized table expired with its read, although the sheet is pinned by its hash, and was built again on the interactive threads.

A sheet is now confirmed like a file: a worker reads it, compares the hash, and keeps the table. A sheet above 256 KiB is parsed on the batch threads. The tester's run then had no partial
answer, took at most 0.6 s, and used 4 CPU s, with a debug build on a busy machine. Over three periods it had none either, took at most 0.4 s, and used 18 CPU s.

A confirmation still reads the whole sheet. A one-byte check would need a validator, and a sheet is pinned without one so that replicas can differ.

**Still open.** The first query after a registration or a worker's restart builds the table, and can be partial. Building it in advance needs the columns' declarations, which
only queries bring to a worker, and would hold every sheet's values in memory without a query.

**Tests.** `test_unchanged_sheet_is_confirmed_and_not_parsed_again`, and `test_sheet_is_parsed_before_the_first_query`, which is expected to fail.
