# Unchanged sheets were parsed again in each `cache_ttl_s`

Found by an independent tester of 0.4, with 40 sites of 75,000 people and a column of ICD codes. After each `cache_ttl_s`, queries with `people` were partial for 10 to 25 s,
and the workers used 137 CPU s.

The generalized table expired with its read, although the sheet is pinned by its hash, and was built again on the interactive threads.

A sheet is now confirmed like a file: a worker reads it, compares the hash, and keeps the table. A sheet above 256 KiB is parsed on the batch threads. The tester's run then had no partial
answer, took at most 0.6 s, and used 4 CPU s, with a debug build on a busy machine. Over three periods it had none either, took at most 0.4 s, and used 18 CPU s.

A confirmation still reads the whole sheet. A one-byte check would need a validator, and a sheet is pinned without one so that replicas can differ.

## The first query

The first query after a registration or a worker's restart builds the table, and was partial at the default timeout of 10 s, although every site was healthy.

| Option | Result |
| --- | --- |
| Build the table in advance | It needs the columns' declarations, which only queries bring to a worker, and would hold every sheet's values in memory without a query. A query just after a restart would still wait. |
| Add 1 s to the default timeout for each 10,000 people and decoding thread | Too short: three workers on 8 cores report 24 threads. |
| The same for every four threads, or for the largest sheet | Chosen. |

The tester's 40 sites gave these first answers, on 8 cores of a machine with a load above 100. The first build is a release build, and the others are debug builds.

| Default timeout | Answer |
| --- | --- |
| 10 s | 23 sites incomplete |
| 22 s | 20 sites incomplete |
| 60 s | Complete after 26 s |

**Cost.** The first query is no faster. Any query with `people` or `group_by` waits that much longer for a site that is slow and still answers, unless it sets `timeout_s`.

**Tests.** `test_unchanged_sheet_is_confirmed_and_not_parsed_again`, and `default_timeout_grows_by_exactly_the_time_to_generalize_the_sheets` in `fedvar-query`, which checks each timeout to a second on both sides.
