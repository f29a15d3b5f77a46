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

All figures are CPU ms for each query, of one coordinator plus four workers. Each is one run of 10 to 70 s from a cold start, without link-time
optimization, at a low rate on a busy machine. They show differences, and exceed those of a release build on an idle machine.

### Each change alone

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Probes (`query.probes_datasets`) | `full --scale 0.05`, uniform variants | 1.5 + 2.3 | 1.6 + 2.2 |
| Probes | `consortium --scale 0.25` (3,000 datasets), uniform variants at 60 queries/s | 9.9 + 21.2 | 5.3 + 8.8 |
| Probes, with region sums | 30 sites of `consortium`, three waves of 200 scans | 6.4 + 25.3 | 4.1 + 16.2 |
| The workers' arrays, and sums of hits | 3,000 datasets, uniform variants; the workers' probes without their key searches | 2.4 | 0.9 |
| [Cohorts](step-counting.md) | 30 sites of `consortium`, the mix; workers | 12.8 | 7.4 |
| [Reading responses directly](response-reader.md) | `full --scale 0.05`, uniform region counts; workers | 19.7 | 18.0 |

- With 3,000 datasets, absent variants that need no read had a p99 of 10 ms with probes and 31 ms without. They were only 202 of the 904 queries.
- **On `full`, a probe saves no CPU.** No dataset is silent there, and a present count pays for both the probe and its tasks.
- **The first wave of scans gains nothing,** because all of its probes precede the first stored sums.
- The pair for the workers' arrays is from two profiles under different load. A quarter of the remaining probe was the binary search of exomes'
  footprints, which buckets then replaced without a measurement.

### Each class against its floor

`fedvar bench --federation full-0.05 --scenario interactive --coordinators 1 --idle-s 2 --mix MIX --hot-percent 0|100`, at 40 to 500 queries/s. The build
precedes the [confirmation of hot blocks](region-cost.md), and the hot rows include the blocks' loads.

| Class | Measured | Floor |
| --- | --- | --- |
| A hot variant | 1.1 + 0.5 | 0.05 |
| A uniform variant, with 4.4 reads on average | 1.6 + 2.2 | 0.05 without a read; 0.35 for a present count |
| An uncached region `count` | 2.6 + 18.0 | 5.5 |
| An uncached region's `records` | 13.2 + 30.4 | 2.8 |
| A hot region `count` | 1.7 + 4.8 | 1.0 |
| A hot region's `records` | 4.8 + 3.5 | 0.2 |

No class is within twice its floor. A release build of `fbe40fb6`, which has the probe and none of the later steps, took 3.5 to 3.9 ms for the mix
at 6,000 queries/s on an idle machine, against 3.3 for 0.3 and a target of 1.0.

On `2a912eca`, which adds the sums and the arrays, the same runs took 3.8, 3.5 and 3.5 ms. `consortium` has not been run at its target of 1,000 queries/s.

## What is next

1. **Reads and regions.** Reads were 36% of the workers on `full`, and pages 21%. `consortium` needs 89 reads a query with default settings.
2. **Panels in the first wave of scans,** and regions without a hit, still get tasks.
3. **A present `exists`** reads the datasets whose miss is undecided, although a document with `site_detail: hits` shows nothing of them.
4. **The stored document** is compressed, and decoded again for the response: 10% of the coordinator for a hot variant.
5. **Cold starts** were not examined. Queries with `people` or `group_by` are not probed.
