# The CPU of a query under the rules of 0.4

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

## The result

The goal was a third of 0.3's CPU, and it was missed: 0.4 takes a quarter more ([figures](measurements/capacity.md#04-against-03)). No step was timed alone. The machine was
overloaded, and call quality landed between the two profiles, whose totals were 6.2 and 6.0 ms. The shares are from those profiles.

| Step | State | Effect |
| --- | --- | --- |
| 1 | Built (`BaselineSum`) | From 27% of the coordinator to about 6%. |
| 2 | Every class is counted from a table, and half calls are packed. A batch is still decoded twice. | None visible: listing rows is still about a quarter of the workers. |
| 3 | Tasks run in place until they wait. Compiled scopes and calls over arrays of datasets were not built. | Not separated. |
| 4 | Not built | |
| 5 | Built. A pause or a deletion still drops whole blocks. | A test shows that a registration loads only its dataset. |
| 6 | Built | Not measured. |
| 7 | Built ([hedging](hedging.md#spare-permits-04)) | One run of `peak` had a p99 of 187 ms and 17% of hedges, where the model predicts 134 ms and 26%. |
| A variant's repeat is measured once for all datasets | Built | A list of 10,000 fell from about 6.7 s to 3.4 s, on a machine whose load varied. |

Classes were not timed against their floors, and the path on unmodified files is unchanged.

## What is next

1. **Find why `exists` is slow.** Its p99 at peak load is 111 ms, and was about 13. Reads for each query rose from 5.1 to 6.2. The likely cause is that the keys decide fewer
   lookups, since a witness needs tracks and a composite needs carriers. One site in 40 suffices to make a query wait.
2. **The first seconds** set the worst p99, at over three times that of the steady phase.
3. **Lists.** With withdrawals, each lookup replays its block's changes of callability from the start (27% of the workers). Searching keys takes 36%.
4. **Rows.** Listing is flat at the level of instructions, so a large gain needs columnar pages. Validating batches takes 5% of the coordinator.
5. **Compiled scopes,** and no task for a dataset without a key in the region. They became [probes](compiled-plans.md).
6. **Hot variants reach the workers,** at 0.6 to 1.0 ms a query in one small run. A hot block declines the whole lookup if any one dataset can have a composite there; that is an untested guess at the cause.
