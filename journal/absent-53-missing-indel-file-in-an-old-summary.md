# A summary of 0.2 hides a missing indel file

**Found by** comparing summaries of 0.2 with their files, which were split by type. A region with the filter `INDEL` is "absent" from the summary, and
inconclusive from the files. It occurs if a person has no indel file, or lacks an indel shard of under 1,000 mean distances.

**Cause,** by reading. Version 3 stores no type for a file. `ClusterScan::find_split_files` infers a split only if a person's rows are all indels, or if one type has its own gap.

**Open.** No fix was attempted. Registering the files, or summarizing them again, avoids it.

**Test.** `test_indel_region_without_an_indel_file` in `tests/known_bugs`, an expected failure.
