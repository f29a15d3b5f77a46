# A summary of 0.2 hides a missing indel file

**Found by** comparing summaries of 0.2 with their files, which were split by type. A region with the filter `INDEL` is "absent" from the summary, and
inconclusive from the files. It occurs if a person has no indel file, or lacks an indel shard of under 1,000 mean distances.

**Cause,** by reading. Version 3 stores no type for a file. `ClusterScan::find_split_files` infers a split only if a person's rows are all indels, or if one type has its own gap.

**Fix.** The scan also runs on a contig on which two files of the same people overlap, and follows one person of each set of people. They cover no indel on a contig with 1,000
of their substitutions and no indel. With overlapping files, they also cover none in a run of at least 200 substitutions in which 50 indels are expected.

**Cost.** The [scan](count-42-false-gaps-of-a-large-old-summary.md) of those contigs. A missing shard is noticed only if the first sample has that many of the person's rows.
A complete cohort in one joint SNV file and one joint indel file is scanned on each contig. For 500 people, the first list with one SNV on each of 22 contigs read 36 MB, where it read 90 kB.
It took 3.3 s at 100 Mbit/s and 15 s at 20 Mbit/s, where it took 0.1 to 0.3 s. At 20 Mbit/s with `timeout_s` 10, that answer was partial and the next was complete; with the default timeout, it completed.
This recurs for each worker and registration until the dataset is summarized again.

**Test.** `test_missing_indel_file_or_shard_is_not_covered` in `tests/upgrade`. `test_large_summary_is_sampled` had counted a cohort without any indel as covering indels, and now compares with the files.

**Open.** No scan runs if all files have stored clusters and nobody has overlapping ones: `test_indel_region_without_an_indel_file`.
Scanning every contig made that test pass. It was undone, because each worker would then read the update state and up to 2 MiB for each contig of every ordinary summary of genomes during an upgrade.
