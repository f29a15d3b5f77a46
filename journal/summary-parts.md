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

Nothing was tuned. In a profile without LTO, no function had over 8%. The new work is the quality of each call, call tracks for every file, and a second
merge and set of pages for high-quality calls. Their shares were not separated. The next steps are a decoder for one sample, and storing the high-quality
calls as a difference.

For the 300 genome VCFs, 16 parts took 15.6 CPU seconds, the longest 1.17, which is 0.83 of linear. Their merge took 4.3 more, so with many parts its one
machine limits the job.
