# A changed file went unnoticed or was forgotten

Found by the testers of storage and of client histories, and the tester who followed the storage leads. Each case gave "absent" for a variant
that a replaced file has.

| Cause | Fix |
| --- | --- |
| A target contig without records has no nearest file, so no version was confirmed. | The dataset's first file is confirmed. |
| A changed index failed its query, and was not recorded. | A failed index or summary head causes a check of its data file. |
| A reader remembered one changed file, and forgot it when another was restored. | It keeps a set, and a task needs all of them confirmed. |
| The recheck skipped a file that was read within the period, so its check came after up to two. | It skips none, and a slow response delays no other check. |
| The recheck began after the prefetch of indexes had succeeded, which one 403 prevented for ever. | Both run together. |

The set alone, which the report suggested, passed the new tests and left the reported case failing: the first change ends its query, which drops the
other file's response unread. After a change, a reader therefore confirms every file of the dataset before it answers again.

One more case came from reading: a pause or another `cache_ttl_s` reloads the dataset, which forgot its changed files. The set now outlives that.
A worker's restart still forgets them, until a read or the recheck finds them again.

Cost: one request for each file and reader in 10 minutes, now also for files that queries read, and once more after a file is restored.

## Tests

In `test_changed_files.py`: `test_reader_remembers_every_changed_file`, `test_recheck_finds_changes_beside_an_unreadable_index` and
`test_contig_without_records_needs_a_confirmed_version`. `test_recheck_skips_no_file_that_queries_read` covers the late recheck by the order of the checks.

The tester of this fix changed a panel's second file, which is "absent" until the recheck. That holds for every file that a query does not read, and
confirming them all would take a request for each file and `cache_ttl_s`, so it stays.

## A panel's file that the query does not read

That decision was wrong for single-sample files with targets, whose people count as reference outside the file's extent and on contigs without a record. A query now confirms each such file that has
targets on its contig. The cost is one request for each file and `cache_ttl_s`, as many as a query makes where every file has records.

**Test.** `test_changed_panel_file_without_a_record_at_the_target_is_noticed` in `test_coverage.py`.
