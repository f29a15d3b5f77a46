# A large summary of 0.2 got false gaps

**Found by** the tester of summaries; a regression of [count-16](count-16-old-summaries.md). Of 40 covered people, 27 to 39 were in `sample_count`.

**Cause.** `ClusterScan` read two even samples of 64 runs of pages. Any distance between a person's sampled rows that exceeded 1,000 mean distances was a gap, although its pages were unread.

**Fix.** Up to ten more rounds bisect the unread parts of each gap, longest first. An edge is confirmed by read pages without a row over 50 mean distances and 100 kb.
Inside a confirmed gap, one page in every 1,000 mean distances is read.

**Options.** Covering the unread parts would have made a missing shard "absent". Reading whole gaps had already failed for its cost.

**Failed attempt.** Without the 100 kb, the ordinary distance between two clusters confirmed a false edge.

**Cost.** For each worker, registration and contig with unconfirmed gaps: up to about 24 MiB and 1,400 requests, where it was 4 MiB and 127. The first query waits for them,
so it can be partial at a slow site. They continue for the next one.
On a large summary with split and missing files, the first query rose from 2.7 to 6.4 s at a latency of 100 ms, and from 4.7 to over 9 s at 200 ms, where 1 of 2 runs was partial.

**Limit.** A gap that is unconfirmed after twelve rounds stays. By calculation, that happens to over 500,000 records of a file on one contig, or to sparse files with as many together.
A summary of one file had false gaps at 32 of 100 positions with 3 million SNVs on a contig, and at none with 1.25 million.
`test_false_gaps_after_the_last_round` shows the limit.
On the summary with split and missing files, 5 of 1,640 counts remained too low, within about 60 kb of a gap's edge or the data's end.

**Test.** `test_sample_of_a_large_summary_leaves_no_false_gap` in `tests/upgrade`.
