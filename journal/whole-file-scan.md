# Reading every file once

## Problem

[Sampling](sampled-files.md) could narrow the ways in which an index hides a record, and could not close them. Even `full_scan`
left some open: it guessed from a record what an indexer had stored, and never asked the index. An index with only POS, or one
that read `END=3e+05` as 3, gave a complete "absent". The coverage rules also need facts of a whole file: whether it has reference
blocks, structural variants, any called allele, and gaps.

Commit 8b0b9a7 failed 73 of the 100 cases in `tests/cases` and `tests/rule-cases`, counting only `count` queries and the fields
that it has. Some of the 73 fail only because it lacks a request field.

## Checking the index

| Option | Verdict |
| --- | --- |
| Model each indexer's span | The old design. Every new indexer is a new wrong answer. |
| Track each record's virtual offset | Not built: offsets would have to pass through the pieces of the parallel decoder. |
| **Decode each range between two neighboring offsets of the index, and ask whether one bin returns that range for every window of each span** | Chosen. A query reads such a range whole or not at all, so the check is exact without offsets. |

A single-sample file has many such ranges in one block, so consecutive ranges share the inflated block.

A span that the index misses raises the contig's left margin. A list of the hidden spans would make queries cheaper, but it would
put one person's structural variants on a coordinator's disk.

This deleted the 4 MiB threshold, the evidence from headers and samples, and the second read during queries that made a site
incomplete. Commit 8b0b9a7 has that code.

## Cost

CPU milliseconds on one core for generated files, the least of 9 alternating runs, on a loaded machine. "Survey" is the decoding
that registration does, without a reference.

| File | MB | All alleles, 8b0b9a7 | All alleles, now | Survey |
| --- | --- | --- | --- | --- |
| VCF, 2,500 samples | 6.3 | 46 | 46 | 35 |
| VCF, 100 samples | 4.2 | 52 | 50 | 29 |
| VCF, 1 sample | 7.6 | 156 | 160 | 67 |
| gVCF, 2 million records | 28.8 | 232 | 233 | 337 |
| BCF, 2,500 samples | 5.4 | 30 | 31 | 21 |
| BCF, 1 sample | 8.2 | 139 | 150 | 65 |
| The gVCF as BCF | 31.9 | 176 | 189 | 359 |

CN, LGT and blocks take a separate path, so the vector kernels are unchanged. Single-sample BCF lost 8%.

Two later changes concern the gVCF as text. Not scanning a block's GT in a survey took that from 337 to 282 ms. Testing GQ, DP and
MIN_DP in one pass took decoding with called spans from 569 to 432 ms. The BCF figures of that second run were too noisy to use.

## Many small contigs

The first version scanned each contig by itself. I expected that to matter only for decoys. For 2,000 files of 22 contigs and
4.8 kB each, it read every file 25 times.

| Registering 2,000 such files (9.5 MB) | Requests | MB |
| --- | --- | --- |
| One read for each contig | 54,002 | 240 |
| **One read for neighboring contigs of up to 1 MiB** | 12,018 | 41 |

## Registering again

The one request for an unchanged file is a conditional read of its header. That confirms the version and returns the sample names,
so a changed `person` or `sample_prefix` needs no stored name. Everything else comes from a record in the catalog.

| Adding 10 files to the 2,000 | Requests until the acknowledgement | A few seconds later |
| --- | --- | --- |
| Reusing the inspections, 3 workers | 4,278 | 10,341 |
| Also passing cached indexes to the new version, 1 worker | 4,072 | 4,101 |

I had overlooked the second column until a test counted requests at the site: each reader prefetched every index again.

Exact gaps need all clusters of records of each file, which grow with the file. The first record kept each file's 8 longest gaps on a
contig, and the dataset's own. That was exact when files were added. After a removal, a stretch that only the removed file occupied
stayed covered if it lay in a shorter gap of another file, which gave "absent" in place of "inconclusive". The options, none measured:

| Option | Fault |
| --- | --- |
| Store every cluster | The catalog grows with the number of files times their size. |
| Scan all files after a removal | It breaks the limit of one request for each unchanged file, for every removal or changed file. |
| Store only the clusters that extend the union | After the first file is removed, most of the genome becomes a gap. |
| **Omit a cluster only if four other files cover it, and store the union of the omitted ones** | Removing four such files can cost a scan. |

With the last, the stored clusters are a lower bound of the true ones, and adding the omitted union gives an upper bound. If both
have the same gaps, these are exact. Otherwise the files with omitted clusters are scanned again. The first 65,536 clusters are
always stored, so a small dataset never needs that.

The record also lacked position samples, so an unchanged exome passed once its assembly had gained an annotation. It now keeps
65,536 positions over all files, or up to 32 for each, and uses them only if the annotation has changed.

An unchanged dataset summary took 6 requests: the size and the content of `latest`, and the version's size, trailer, head and
description. It takes 2 now. `latest` has a known size, and the record keeps the offset of the description, which now directly
precedes the head. Both are parsed again, so a summary that was rebuilt under the same name and size cannot inherit stale facts.

## Names

The number of added and removed people needs the previous people, whose files may be gone. The record holds an 8-byte keyed hash of
each. Its key is in the same record, so it prevents linking datasets and precomputed tables, and not guessing by someone with the disk.

A running registration is stored for takeover, which would put `person` on disk. A hash of `sample_prefix` cannot replace it,
because a sheet names prefix and sample together. Such a request is not stored, and the client sends it again.
