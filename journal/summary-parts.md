# Summarizing in parts, from buckets, and by shard

## Problem

A biobank's files are too large for one machine, and often exist only in a bucket. One changed shard, or a `chmod`, made an update decode the whole cohort.

## Parts

| Option | Result |
| --- | --- |
| Each part writes a summary of a genomic range | Rejected: every part would open every file, and gaps and call sets depend on whole files. |
| Each part writes the runs that one process already writes | Chosen: the merge is the existing one, so withdrawals and answers cannot differ. It is not distributed. |

A large file is split at record boundaries from its index. Its survey depends on the order of its records, so a slice also stores each record's outline,
and the merge replays them. A part's record is written last, and each attempt has its own directory, so parts need no lock.

The plan depends on sizes and no times, because each machine can have its own copy of a file.

## Content, not times

Hashing every file in each update would read the whole biobank weekly. The decoder therefore hashes the bytes that it reads anyway, and an update hashes
only a file whose times changed while its size did not. The digest is the exclusive or of the BLAKE3 hashes of 1 MiB units, each with its offset, so
that slices contribute independently. It detects accidents, not forgeries.

## Shards

A summary does not record which of a person's files gave a call. An update drops that person's calls and tracks over the changed shard's extent, and reads
each of their files there. Tracks reach past a file's last record, so adjacent shards are read too.

## Buckets

The workers' storage client only reads, and needs a site's grants. `object_store` has multipart uploads, retries and both services' credentials. Without
credentials it asks the instance metadata service, so the command refuses to start unless a variable selects a source. It enables HTTP/2 in `reqwest`, so
the other clients now select HTTP/1.1.

## Speed

Single runs of release builds on one thread, on a busy machine, with `fedvar synth --profile hospitals --sites 6 --people-scale 0.15`. Rates are million
records for each CPU second, and sizes are relative to the files. The targets were 2 for VCFs and 3 for gVCFs.

| Files | Rate of 0.3 | Rate of 0.4 | Size in 0.3 | Size in 0.4 |
| --- | --- | --- | --- | --- |
| 75 genome gVCFs | 0.77 | 0.44 | 9.1% | 18.2% |
| 300 genome VCFs | 0.85 | 0.42 | 14.8% | 26.8% |
| 3,000 exome VCFs | 0.38 | 0.24 | 24.7% | 34.3% |

The new work is the quality of each call, call tracks for every file, and a second merge and set of pages for high-quality calls.

### Tuning

The same files on a Sapphire Rapids at a load of about 100, with thin LTO. 0.3 is about half as fast there as on the benchmark's machine. Equal runs differ by 10%.

| Files | Before | [Decoder](file-path.md) | Merge | After new Keys pages | Shared calls | 0.3, beside the last |
| --- | --- | --- | --- | --- | --- | --- |
| 75 genome gVCFs | 0.50 | 0.87 | 0.94 | 0.84 | 0.89 | 0.84 |
| 300 genome VCFs | 0.49 | 0.71 | 0.83 | 0.77 | 0.84 | 0.98 |
| 3,000 exome VCFs | 0.27 | 0.37 | 0.44 | 0.46 | 0.45 | 0.42 |

- **Merge.** Runs are decoded and sorted once for both sets of pages, by radix. A flag in the run shows which lines can have spans.
- **Shared calls.** The lines of one sample have about ten distinct calls, so a batch stores each once. That is 10% for a VCF.
- Parts of 64 KiB instead of 256, which would fit in the L2 cache, gained nothing.

That is the speed of 0.3 with quality, and about 60% of the targets. The profile is flat: for a gVCF, lines take 21%, their quality 7%, the sorts of spans 6%, and no other
function 4%. A second decoder for one sample would repeat the rules, and was not built. The merge is 22% for VCFs and 40% for gVCFs, whose spans give two events each.

| Files | CPU time with quality, relative to without | Size | Size relative to 0.3 |
| --- | --- | --- | --- |
| Genome gVCFs | 1.24 | 1.44 | 2.57 |
| Genome VCFs | 1.16 | 1.72 | 1.92 |
| Exome VCFs | 1.19 | 1.24 | 1.41 |

The limits for quality were 1.5 and 2. Without it, no call was judged. The high-quality pages nearly repeat the Calls pages, and could be stored as a difference.

### Threads

The writing thread listed each part's occupied intervals, encoded each contig's files, and built the survey. Those now run on the pool, which took the 3,000 exomes on 16 threads from
1.2 s to 0.9-1.1. Resolving their coverage still takes 0.1 ms a file on one thread.

With `--people-scale 0.75`, 16 threads took 5.1 and 5.2 s for the gVCFs, and 4.2 and 3.8 s for the VCFs. They were busy for 0.80 to 0.88 of the time, and reached 0.73 and 0.76 of 16 times
the rate of one thread on the smaller files, on a loaded machine. The target is 0.8.

Before the tuning, for the 300 genome VCFs, 16 parts took 15.6 CPU seconds, the longest 1.17, which is 0.83 of linear. Their merge took 4.3 more, so with many parts its one
machine limits the job.
