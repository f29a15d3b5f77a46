# A third of the CPU for each query

## Problem

At `0678595` a query of the mix on `full` took 3.0 ms of service CPU, against a floor of 0.5. The evidence rules of 0.4 added to
that: every dataset now has tracks, and every lookup searches for composites.

## The baseline

`a82b7fe1`, `interactive --rate 500` on `full --scale 0.03`, one coordinator and four workers. The machine ran five times as many threads as
it has cores, so the shares are more reliable than the times: 2.5 ms at the coordinator and 3.7 ms at the workers.

| Part | Share of the workers | Share of the coordinator |
| --- | --- | --- |
| Listing rows; merging them | 25% | 9% |
| Adding each dataset's baseline to each merged row | | 27% |
| Reads, with their system calls | 14% | |
| Counts of regions | 6% | |
| Lookups in keys, in pages and in hot blocks | 14% | 6% |
| Tasks, futures and their allocations | 10% | |
| Replies: encoding, TLS, decoding and validation | 4% | 8% |
| Page faults | 6% | 1% |
| Loading hot blocks | | 5% |
| Planning, the stored document and JSON | | 12% |

## The design

In order of the expected gain:

1. **Baselines are summed before they meet the rows.** Counts are linear in the number of people with each callability, so the tracks of all
   datasets with equal coverage add up. The cost is then that of the steps, and not rows times datasets.
2. **A row is counted and packed in one step,** and decoded once.
3. **A call does what its tasks share once,** answers from memory without a future, and sends runs of equal results.
4. **A dataset without a key in a region needs no read.**
5. **Hot blocks lose only the part of a changed dataset,** and serve the other datasets while a site is down.
6. **A document without site detail stores no dataset that it does not show.**
7. **Spare permits pay for earlier hedges.**
