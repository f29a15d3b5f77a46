# Planning: byte ranges at the worker, ownership by normalized position

## Problem

The starting design had the coordinator load every file's index, turn a region into byte ranges, and send shards of
(file, window) to the workers. Two things spoke against it before any code was written.

1. **Indexes at every coordinator.** Any coordinator plans any query, so each needs every index. The `peak` federation
   has 1,229 index files, 8.05 MB compressed and 24.7 MB inflated, for a genome of 309 Mb. The real genome is ten times
   longer and has 56,000 files, and one fine CSI (`min_shift` 6) has 256 times the bins of a stock one. An index is also
   member data that only a permit holder can fetch, so a coordinator's cache miss would add a worker round trip and a
   site read to the query before its first data read.
2. **Shards by file and POS split a variant.** Trimming moves a variant right of its record, left-alignment moves it
   left, and one variant can be in two files. With shards owned by POS, the coordinator must merge per-sample dosages of
   every variant near an edge or in overlapping files, so genotypes would travel to it.

## Options

| Option | The coordinator holds | A result holds | Built |
| --- | --- | --- | --- |
| Ranges at the coordinator, shards by (file, POS) | all indexes | counts, plus dosages near edges | no |
| Ranges at the worker, tasks by (dataset, normalized position) | extents and sizes by contig | counts, a carrier set or rows | yes |

The first option was rejected on the figures above and was not timed.

## Decision

The coordinator plans from `Dataset`, which has one entry for each contig however many files there are. A task is one
operation on one interval of one dataset. It owns the variants whose normalized span overlaps the interval and whose
normalized position is past the previous task's end, so each variant has exactly one owner, and the rows of consecutive
tasks are in order. The coordinator only adds counts, unions carrier sets and merges sorted rows.

| Encoded size, 40 sites of one dataset, 25 contigs | Bytes |
| --- | --- |
| `Dataset` with 75,000 samples, for any number of files | 728 |
| Task for one SNV; for a region count | 29; 17 |
| Stored request | 95 |

Planning one variant over 40 datasets is about 6% of the engine's 110 µs (`build_plan`, `push_dataset` and the
feasibility check in a profile of `cargo bench -p fedvar-query`).

## What it costs

- **The cost is an estimate.** The plan assumes that bytes are uniform over a contig's extent. That is enough to choose
  a class and to refuse a hopeless plan, and it never affects an answer.
- **A margin.** A task must read records to the right of its interval that left-align into it. Every result reports the
  largest shift that it met. If that exceeds the margin, an earlier task may have missed the variant, so the coordinator
  discards the dataset's results and runs it again with at least twice the margin. Results carry the margin that they were
  requested with, so a late result of the first pass cannot be accepted in the second. The coordinator does not remember
  the larger margin, so that an answer does not depend on earlier queries.
- **A margin for tandem repeats.** The rerun needs some task to meet the record. In a 6 MB file without a summary, a deletion
  written at the right end of a 4,000-base GT repeat was absent from a region at its left-aligned position, until a variant query
  had cached its window. A shift of over 1,000 bases past the region needs those bases to be periodic, so the planner tests
  the reference for periods of up to 500 and extends the margin to the repeat's end. A larger fixed margin would cost every query.
  An insertion that duplicates over 1,000 unique bases leaves no period in the reference, and still needs a summary.
  The test was later extended to longer indels: see sampled-files.md.
- **Each reader parses the indexes** of its sites (see placement.md).

## Task boundaries

Boundaries depend on the dataset only, never on the query, so scans with different bounds send equal tasks to the same
reader. A contig has about 32 runs of at least 4 MiB (more if it is very large, to balance the workers), and a count sends up to 128 at once, because a worker can
only share reads between scans that it sees. Row tasks are cut to about 16,000 rows. A count of a summarized dataset is
one task for each region, because aggregates answer it in a few reads.

The first class rule made a region a scan from 3 Mb. Half of the shortest `peak` contig is 2.3 Mb and about 120 MB, so
such scans would have run as interactive queries with a 10 s timeout. Regions from 500 kb are now batch work, and
from 2.5 Mb (longer than any gene) scans.

## Exactly once

`Merger` has no I/O. It keeps one accepted flag for each task and a count of missing tasks for each dataset, and errors
cannot reach it as results. The property test runs random federations and queries through the whole engine while workers
repeat, reorder and drop results and one site fails at a random task, and compares with a scan of the complete sites.
