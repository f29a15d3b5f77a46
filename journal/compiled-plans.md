# A query costs only the datasets that have something to say

## Problem

Every query planned, sent, ran, returned and merged one task for each dataset. On `consortium` (3,000 datasets) four fifths are panels, and at any one position
almost all of them have no row and no coverage. The service answered about 100 queries/s on 32 cores ([consortium](consortium.md#full-size)).

## Options

| Option | For | Against |
| --- | --- | --- |
| Keep a task for each dataset, and make it an entry of dense arrays | One path | The planner, the merger and the document still walk 3,000 entries |
| One task for each site | Sums come for free | The row merge, margins, early rows and waiting queries all work by dataset |
| Footprints in the catalog, so that the planner skips panels | No call names a panel | A site of only panels would be complete without anybody confirming its summaries. An exome's footprint is megabytes in Raft. |
| A scope's ID, with the scope stored at the workers | The smallest request | A protocol to send, expire and miss scopes. The list of versions is 6 kB. |
| **A probe before the plan** | Tasks, retries and merging stay as they are, and see only the remaining datasets | A query with a read pays one more round trip to the workers |

## The design

1. **The outline** has the sites, the class and the timeout, from arrays that are compiled once for each scope and contig (`plan/compiled.rs`).
   Admission needs no more. Compiling is not incremental: it takes a few milliseconds for each catalog version.
2. **The probe** is one call to each worker. The worker keeps an array for each list of versions that it has seen, so the list serves as the scope's ID,
   and a registration rebuilds only one site's arrays. An entry has a bitmap of 512 bins, which shows that most panels are silent.
3. **Sums.** Unless the document names datasets, misses and counted hits are added by site. A region's counts are kept under the region clipped to the dataset's
   footprint, so all regions between the same targets share them. That answers most datasets of a scan.
4. **The final plan** has the datasets that need a read or have a result of their own. The document stores totals for the others.

A probe never reads and never fails a site: whatever it cannot prove from memory becomes a task. So failures, stale marks, hedges and "each result is merged
once" have one implementation. A site's first valid probe is the only one that is used. A probe calls the same evaluator as a task.

### What silence needs

A dataset is silent if it has no row, track or coverage near the target, and its summary is confirmed. These cases broke simpler versions on paper:

| Case | Rule |
| --- | --- |
| A gVCF has reference blocks where it has no key, also outside its targets | The head lists the intervals with rows *or tracks*. Keys alone would not do. |
| A panel's carrier is off target | The footprint is the union with the coverage, and not the coverage. |
| Another dataset's deletion starts far away and overlaps the region | For rows, a dataset that covers structural variants is never silent, because it is in that row's denominator. |
| An indel in a long repeat is written outside the region | The margin is 2,048 bases. With a longer repeat at an edge, rows are not probed. |
| A breakend's mate or a possible interval points here | For a region, a contig with long intervals is never silent. |

`probes.rs` compares whole documents with those of unprobed plans, and the conformance suite has a path with probes.

### Rejected

- **Skipping a scan's edge page if the edge lies between targets.** A page extends to the next page's first row, and the footprint's bins round that row down,
  so every page looks occupied at its end. It needs each page's last row in the head.
- **Evaluating cached pages in the probe.** A thousand datasets take tens of milliseconds, which a late probe would repeat on another worker. Only the tasks' overhead would be saved.

## Results

One run each of 30 sites of `consortium` at 100 queries/s, without link-time optimization, on a busy machine:

| `query.probes_datasets` | Coordinator and workers, CPU ms a query | Reads | `exists` p99 |
| --- | --- | --- | --- |
| `false` | 5.4 + 13.7 | 16,773 | 374 ms |
| `true`, before the sums of hits and the workers' arrays | 5.9 + 12.8 | 12,302 | 159 ms |

With 300 datasets, tracks and rows hide the gain.
