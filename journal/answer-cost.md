# The cost of answers with many datasets, long lists and exports

All figures are single runs on a shared machine, with release builds without LTO unless stated.

## Many datasets

The consulted datasets are cached by catalog version and access groups. With mock workers (`benches/engine.rs`, 28e78ed), a variant
count takes 1.5 ms for 200 datasets and 15.1 ms for 2,000.

`benchmarks/many_datasets.py` (200 sites, 2,000 datasets, 4 workers), CPU ms for each query, idle CPU included:

| Query | Coordinators, before and after hot blocks | Workers, before and after |
| --- | --- | --- |
| Variant count | 19.3, 12.0 | 24.8, 1.9 |
| Records | 32.1, 11.5 | 34.9, 1.9 |

The target of 3 ms is missed. Idle CPU, mostly pings, is about 4.5 ms of the later figures. The rest grows with the datasets: each
has its own block in the merge, and its name in the stored and the returned document. Totals for each site at the workers would
remove the first part, and are not built.

## Lists

`benchmarks/lists.py` on `full --scale 0.25` with 4 workers (b810c5f, 4 GiB of cache, load average 65):

| Variants | Seconds in the service | Seconds in Python | Target |
| ---: | --- | --- | --- |
| 10,000 | 4.0, then 2.4 | 4.2, then 2.8 | 1.5, missed |
| 100,000 | 6.4 | 9.8 | 15 |
| 250,000 | 20.3 | 31.7 | |

With 1 GiB of cache, the resident keys do not fit, and 10,000 variants take 7.2 to 11.4 s (an earlier commit, load average 35). The
workers use six times the coordinator's CPU, and 18% of theirs is in `find_keys`.

## Exports

Exports were limited by count, so one user could take every slot, and 32 JSON exports took 6.8 GB. They now reserve an estimate of
their memory from 1 GiB, of which one user gets a quarter. When 32 users export a list of 100,000 entries at once, 14 are admitted,
18 get 429, and the coordinator grows from 216 MB to 1,094 MB (development build).

## The frequency filter

`max_carrier_frequency` needs a variant's total over all sites, which no worker has. The query therefore lists the target first, and
runs again without the common variants. Filtering at each site would be one pass, and would keep a variant at one site and drop it at
another.

## The page

Preact, uPlot and fflate make a bundle of 106 kB, which is committed so that building fedvar needs no Node. The table loads its later
rows as one TSV export, which is smaller than JSON pages, and sorts in the browser. With 20,000 rows, a sort takes 20 to 51 ms and a
filter 30 to 39 ms until the next frame (Chromium, load average 70).

## Each interface against HTTP

`benchmarks/interfaces.py` timed each feature through each interface on `hospitals`. The worst gap was a list of 100,000 variants: 3.3 s through
HTTP, and 7.9 s through Python. Of the difference, `json.loads` of 100 MB took 2.4 s, and copying 29 attributes into each `Answer` took 2.8 s.
Three alternating runs of `benchmarks/lists.py`, at a load average of 50:

| Python client | Seconds in all | Beyond the service's `duration_ms` |
| --- | --- | --- |
| Copies each field | 8.5; 8.6; 10.1 | 5.0; 5.8; 7.6 |
| Reads a field on access (kept) | 6.5; 6.2; 5.2 | 3.8; 3.9; 3.3 |
| Also pauses the cycle collector while it parses (dropped) | 6.7; 5.5; 5.5 | 4.0; 3.2; 3.2 |

Alone, the pause cut `json.loads` from 2.4 to 1.0 s, but it gained nothing measurable in all, and it changes the state of the whole interpreter.
Half of the response is each entry's `uncovered_datasets`, which released clients expect.

`core::fmt` was a quarter of the coordinator's samples in a TSV export. Writing counts without it took 108,118 rows from 179 to 113 ms as VCF, but only
from 104 to 99 ms as TSV, which is within the noise. These two runs were an hour of other commits apart, so the gain is not isolated.
