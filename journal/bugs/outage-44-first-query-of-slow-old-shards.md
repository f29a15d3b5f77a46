# The first query without a hit on slow shards of 0.2 is inconclusive

**Found by** the tester of summaries. The dataset has 22 files with structural calls, each with a summary of 0.2. An empty region takes 46 reads, with `timeout_s` 10:

| Cap | Latency | First query | Second query |
| --- | --- | --- | --- |
| 40 | 800 ms | Absent in 3.3 s | Absent, without a read |
| 4 | 300 ms | Absent in 5.3 s | The same |
| 4 | 600 ms | Inconclusive in 7.4 s | Absent in 3.0 s |

**Cause.** Any shard can have a [breakend whose mate is in the region](absent-18-region-between-breakends.md), and only its summary shows that. A task waits for these reads for three quarters of its timeout.

**Open.** The reads are already concurrent, and the cap limits them. No code was changed, because no option gives a right "absent" without a read of each shard.

| Option | Why it was rejected |
| --- | --- |
| Answer before the reads end | A region at a mate would be "absent". |
| Wait for the whole timeout | That was the first version. The site was incomplete, and its other datasets were lost from the answer. |
| Read each summary in one request | It only doubles the latency at which this begins. |

**Not tried.** Workers could prefetch the mates with the heads. That would help a first query that comes after the prefetch.

**Test.** `test_first_region_without_a_hit_does_not_read_every_shard`, an expected failure.
