# What a sampled file can hide

[Reading every file once](whole-file-scan.md) replaced this design. Commit 8b0b9a7 has its code and its tests.

## Problem

Registration must not cost more as a file grows, so above 4 MiB it reads samples. Four ways from there to a wrong "absent"
were known. `crates/fedvar/tests/cluster/sampled_files.rs` reproduced each through HTTP, on files of 5 to 10 MB:

| Case | Before | Now |
| --- | --- | --- |
| An undeclared SVLEN or an END inside REF, with evidence in the header or a sample (4 files) | 0 carriers, complete | 1 |
| The same as a single record without evidence (2 files) | Complete | Partial for a query that reads the record; exact with `full_scan` |
| A 700-base insertion, and deletions of 1,500 and 9,000 bases, at the far end of their repeats | 0 carriers, complete | 1 |
| A right-shifted duplication of 3,000 unique bases, with a similar one in a sample | 0 carriers, complete | 1 |
| The summary of a file with the same size and index (3 ways to mix them up) | Accepted | Rejected; the third only with `full_scan` |
| A file of 20,000 samples in another assembly, with and without a summary | Accepted | Rejected |

No bounded sample can find one record, or one changed byte, in an unbounded file. So the first three cannot be closed by
default. They are narrowed, and `full_scan` closes them for a member who can afford the reads.

Figures are from 8 cores of a machine at a load average of about 30, with dev builds unless stated. Counts are reliable,
and times are pessimistic.

## Short spans

| Option | Verdict |
| --- | --- |
| Scan if the header declares END | Rejected: common joint callers declare END, so most large files would be scanned. |
| Scan if the header declares a DEL allele | The first plan. The generator's ordinary files declare one and give END. It now counts only without a declared END. |
| **Scan if a sampled record has the defect, or an SVLEN** | Chosen. A writer's habit is in many records; a single record is missed. |
| A fixed left margin | Rejected: 1,000 bases add a second window to 6% of point queries, and cover no SVLEN. |
| Ask the index | It stores neither spans nor its writer's version. Chunks of merged bins overlap, so they cannot show that one record is hidden. |
| Fail every query that reads such a record | Rejected: htslib 1.22 and later index it correctly, and right answers would become partial. |
| **Repeat the query at the record's end, and fail if that does not find it** | Chosen. It has no false alarm, and only such a record costs a read. The decoder parses END only for spans that cross a multiple of 64. |
| Remember that failure in the worker | Not built: an answer would depend on earlier queries and on the worker. So a query that starts in the hidden part is still wrong until the member acts on the reason. |
| Scan in the background, or raise the 4 MiB | Not built: 1.5 PB, or the bound times 150,000 files, at the members' cost. |

## Long indels

The old test looked for a period of up to 500 in the next 1,000 bases. The general rule: if the bases after the region match
those L further on for m bases, a deletion of L bases can lie m bases past the region, and an insertion L + m. The Z algorithm
gives m for every L. An insertion of 1,000 bases needs no match at all, so the reference can never bound it; 980 leaves a
20-base match to test for. Deletions are bounded up to 10,000 bases, by looking up one 20-base probe for every 980 bases in the
window. Only a hit runs the Z algorithm. A repeat beyond the examined 128,000 bases used to get a margin that was too short,
and now gets the rest of the contig.

| Margin of one region (release, 20,000 regions of the synthetic chr1, alternating) | Runs, in microseconds |
| --- | --- |
| Old | 21, 21, 21; later 14, 20, 19 |
| New, reading base by base | 43, 40, 43 |
| New, reading each range at once | 24, 25, 24 |

None of those regions got a larger margin, so reads from sites are unchanged. Real repeats will run the Z algorithm more often,
which was not measured. Not built: an index of all exact 1,000-base repeats of the reference, which would bound deletions of any
length at the cost of seconds and memory in each coordinator, and still no insertion.

## Summaries

| Option | Verdict |
| --- | --- |
| More sampled ranges | Any number misses a single changed genotype. |
| The ETag | `summarize` runs on a local file, and cannot know it. |
| The file's modification time in the summary | An upload to S3 always changes it. |
| Compare a hash of the whole file, always | Linear in the file. |
| Compare it whenever the name differs or the file is newer than the summary | The first plan. A recursive copy in arbitrary order would silently read half of a petabyte. |
| **The same up to 256 MiB; above that, reject with the remedy** | Chosen. The cost is bounded, and no evidence is ignored. |

`summarize` hashes each MiB on its pool just behind the decoder, so the disk is read once. On the 1.12 GiB `wide` file its CPU
time was 7.6, 6.4 and 6.5 s before and 7.3, 7.3 and 6.5 s after. A computed file of the `full` federation is too large to
hash, so its summary stays at version 1.

## The assembly

Each sample was judged alone and needed 8 records, but a sample of a wide file held one, and a file with a summary had only one
sample. Also, 8 records are few: half of them match by chance in 11% of wrong files. Now the three samples of a contig hold at least 9
records together, and 64 if any base differs; by calculation a wrong file passes with a probability of about 2e-5 if the bases
are independent. With a summary, one row block gives 128 rows or more in a few kB. The sum over all contigs is checked too.

| Registration, one run each | Time | Reads | Bytes | Workers' CPU |
| --- | --- | --- | --- | --- |
| `full`, 55,800 files with summaries: before | 198 s | 1,573,000 | 34.6 GB | 795 s |
| After | 185 s | 1,575,000 | 33.8 GB | 899 s |
| Two of its sites without summaries, 2,790 files: before | 12 s | 32,000 | 3.2 GB | 71 s |
| After | 23 s | 43,000 | 12.0 GB | 136 s |

The counts include hedges, whose number varies by more than the one added read for each summary. A wide file without a
summary now costs 4.3 MB instead of 1.1 MB, because records are decoded whole. Decoding only the first block of 9 records
would cost less than before; it needs a second, partial record parser, and was not built.
