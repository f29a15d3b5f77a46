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
