# Shared scans

A wave of 200 scans covers the genome about seven times, and one pass costs about 310 core-seconds (`baseline.md`). The
largest site needs 13 s of its link for one pass. A wave fits in 30 s only if each byte is read about once.

Runs are single runs on a shared machine, with the quarter-scale `peak` data (4.04 GB) unless they say otherwise. Trust the
bytes; the CPU times vary by about 30%.

## How scans meet

| Option | Verdict |
| --- | --- |
| Share equal reads in flight | Scans with different bounds are rarely at the same shard at the same moment. |
| One circular cursor for each contig | Rows must arrive in order, and a small scan would wait for a whole turn. |
| **One job for each shard, which scans join while it is queued** | Chosen. It needs no cache, so it also works with `cache_ttl_s` 0. |

A scan registers for all of its shards at once. Each waiter queues under its own user, and the first turn starts the job for
all of them, so fairness and sharing do not conflict. The job decodes the interval that encloses its waiters' parts.

| 20 counts of chr1 at once, random bounds | Reads | MB | Worker CPU s | Slowest, s |
| --- | ---: | ---: | ---: | ---: |
| `worker.shares_scans=false` | 3,718 | 2,591 | 78 | 5.3 |
| **shared** | 501 | 348 | 5.9 | 0.5 |

One count of the whole contig reads 334 MB, so sharing is within 5% of the floor.

## What a scan leaves behind

1. **Totals:** the shard's carrier set and allele count. The first version had only these. On the full data, on an idle
   machine, two waves still read 47 GB of a 16 GB federation, and the slowest scan took 29.8 s.
2. **Rows** without carriers. `records` scans advance in lockstep, so they reach a shard after the counts have finished
   it, and read it again. Rows are small, so they fill the memory that nothing else uses, with preference for the shards
   with the most source bytes for each cached byte. Variant queries use them too. With them and packed indexes, the slowest
   scan of the first wave took 24 s.
3. **Slice totals.** A scan with random bounds has two partial shards in each dataset: 100 × 2 × 41 × 0.75 MB is 6 GB a
   wave, at any scale. A carrier set for each slice would take about 56 MB. Instead each of 16 slices keeps its allele
   count and the number of slices from it on that hold every carrier of the shard. Two waves went from 15.4 to 13.7 GB.

**A wrong guess.** 13.7 GB was still three times the data, and switching rows off changed nothing (14.0 GB). The counters by
class showed why: 6.1 of the first wave's 9.9 GB were read by the *batch* class. Regions below 2.5 Mb are not scans, and took
the window path, which shares nothing on a first miss. At quarter scale that is many of the "scans", and in real use it is
every large gene. A batch part that covers most of an uncached shard now uses a job too, and such a job is widened to the
whole shard so that it can be cached.

| Two waves, after all of these | Reads | MB | Worker CPU s |
| --- | ---: | ---: | ---: |
| **default** | 21,083 | 7,647 | 120 |
| `worker.caches_shard_rows=false` | 25,670 | 9,426 | 118 |
| `worker.caches_shard_totals=false` | 20,588 | 12,016 | 155 |

Batch and scan jobs are still separate, so that neither waits at the other's priority, and a shard that both need in the
first wave is read twice.

## The start of a wave

A wave brings each worker thousands of tasks within milliseconds, on the threads that also serve interactive calls. A call
of a lower class now yields after every 8 tasks. Its gain was not measured alone.
