# A probe counts a region from cached pages

## Problem

A probe found a region's count only if an earlier query had had the same bounds, apart from silent bases. A genome has no silent bases, and a hot gene has about
100,000 distinct regions. So a hot count had a task for every genome and for most exomes, although their pages were cached. Each such task costs about 13 µs at the
coordinator and 50 to 100 µs at the worker before it evaluates anything ([fixed-costs.md](fixed-costs.md)), and the query needs an early audit record and a second call.

[compiled-plans.md](compiled-plans.md#rejected) had rejected this, because the pages of a thousand datasets took tens of milliseconds. With RegionCounts pages, the evaluation is the smaller part.

## Options

| Option | Verdict |
| --- | --- |
| Poll each dataset's task once inside the probe | Not built. It needs no second list of conditions, but keeps the task's allocations, and a dropped task can have started a read. |
| One task for each site, which sums its datasets | Not built. The tasks of a query already share one call and its reply frames for each worker. Only the coordinator's 13 µs would go, and margins, retries and hedges work by dataset. |
| **Run the task's `PagePlan` in the probe if all of its pages are cached** | Chosen. A counted carrier makes the later steps of a task do nothing, so the probe accepts only such an answer. |

The probe declines refined strata, the pseudoautosomal regions of X, summaries 3 and 4, uncounted evidence, a miss and a second plan. It evaluates at most 64 KiB for a dataset and 2 MiB in all,
because it holds an interactive thread, and a purge waits for it. A limit of time would have made the path depend on the machine's load. Scans evaluate no pages in their probes, which have no lower priority.

A coordinator's hot blocks used to send an undecided genome straight to its task. Now its site goes to the workers' probe, as that of an exome did.

## Results

`consortium --scale 0.03`, one coordinator and four workers, on a machine with two to four times as many threads as cores, without link-time optimization. Each figure is one run.

| Hot region counts | Tasks for a query | Workers' CPU for a query |
| --- | ---: | ---: |
| Before, at 8/s, with some hot blocks still loading | Not counted | 113 ms |
| This change alone, at 40/s, on summaries without RegionCounts pages | 129 | 46 ms |
| With those pages, in the hot mix at 40/s | 0.3 | Not isolated; the median latency was 12 ms |

The first two rows differ in rate and in warmth, and so overstate the gain. Without the new pages, the large datasets exceed 64 KiB and keep their tasks.

**Cost.** A dataset whose pages are not cached is planned twice, about 1 to 2% of the workers' CPU on the mix. A probe that evaluates most of its datasets took about 13 ms on that machine, in place of 1 to 3 ms.

The conformance path `probed_pages` turns the stored sums off, and `count_with_any_bounds_in_cached_pages_needs_no_task` compares random regions with unprobed plans.
