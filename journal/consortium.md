# Generating 20 million people

## Problem

`consortium` needs 3,000 different summaries at real density, with exact expected answers. The method of `full` does not carry over.
Its oracle computes each answer from all calls, with a bitset of all people and an alignment of every nearby haplotype. That is
milliseconds at 3 million people and a variant in 8 bases, and here a region of 50 kb has 200 million calls.

## The model

- One period of 131,072 bases repeats, and holds one gene. That gives 1,170 genes in a twentieth of the genome. A panel is a set of periods.
- Each base has three substitutions and sometimes a deletion, with frequencies whose tail is `2.76e-4 / sqrt(f)` a base. That one
  constant gives both of the design's figures: half singletons, and 1.5 billion variants times the square root of (genomes / 490,000).
  Variants below 1% belong to one of five ancestry groups.
- Every dataset has its own calls. A pool of whole datasets would have been 30 times cheaper to generate, but its singletons would occur in
  every copy, and merged rows are what the target stresses.

## Expected answers

| Question | Options | Choice |
| --- | --- | --- |
| A variant's counts | Regenerate the calls; **store each dataset's totals for each variant and base** | The generator writes them from the calls, beside the summary's template. |
| Distinct carriers of a region | Regenerate (0.3 s for 10 kb); let common variants follow a few lineages; **align queried regions to 256 bases** | A person is counted in the first cell in which they carry a variant, so a histogram of the distance to their previous cell answers any run of cells. A hot gene still has about 100,000 distinct regions. |
| Related haplotypes | Align them (about 10 ms a query); accept either verdict; forbid clusters; **allow clusters of two substitutions** | Two substitutions cost at most 6, and a gap pair at least 8, so none is related to a third. Keys are still marked as clustered, and the service still reads their carriers. Forbidding clusters would have hidden that cost. |

Only the `related_variants` of a deletion, and that reason in a region without a hit, are accepted unchecked.

## Cost

`fedvar synth --profile consortium --scale 0.25` took 64 s on 12 threads (514 CPU seconds) and 13 GB, and wrote 1.9 GB. The scale hardly
changes that, because one period dominates.

## What it does not model

- Insertions, longer deletions, structural variants, failing lines, and haploid contigs.
- A gene's Keys are a page of their own, where `fedvar summarize` would put about 50 genes of an exome on one.
- There are no source files. The test writes them for six small datasets, and compares every row and call with `fedvar summarize`.

## The first finding

The target did not register. The largest site has 1.7 million gVCFs, and a site could have 1 million files, although a file behind
a dataset's summary costs the catalog a tenth of a listed one. Those now have their own limit.

## Registration

Scale 0.25 on a busy machine, with about four cores:

| Change | Datasets a second |
| --- | ---: |
| Before | 6 |
| Duplicate sources are compared outside the catalog's lock, with decoded records kept; the first attempt to commit needs no barrier; a site's datasets are sent concurrently | 14, while resident counts load |

A quarter of the CPU had been decoding the other datasets' records under the lock. A commit of the catalog takes about 20 ms, and there is one for each
dataset, so 3,000 take a minute at best until commits are batched. In what remained, the planner of grants was 35% of the leader's control thread,
half of that a comparison of every pair of pools' URLs. Checkpoints were 15%, and the catalog's view in each heartbeat 12%.

## Full size

One run of `1d0f2145` without LTO on 32 otherwise idle cores: 3 coordinators, 4 workers, 300 sites, 32 GiB of cache, no withdrawals.
The scenario was `consortium-outages` at 300 queries/s for 25 s without scans, so counts were resident, `cache_ttl_s` was 20, and a dataset was registered every 5 s.

| | |
| --- | --- |
| Answers | 2,394 complete, 961 partial, 4,180 busy; none wrong, no lost ID, no read above a cap |
| CPU time | Workers 406 s, coordinators 198 s, sites 44 s, driver 3 s. Without idle time, 77 ms for each query sent and 173 ms for each answered. |
| Idle | Workers 0.63 cores, coordinators 0.28 |
| Reads | 266,000 (5.2 GB), or 79 for each answered query. 1,676 of the 3,355 answered queries needed none. |
| Absent variants without a read | p50 1.3 s, p99 4.4 s |
| Memory | A worker 8.6 GiB, a coordinator 2.4 GiB |
| `cluster up` with default settings and withdrawals | 110 s, with the start of 300 site processes |

Every target of the profile is missed, by far. The service was overloaded before the first outage: 112 of the 300 queries of the second second were busy.
Overload inflates the CPU time of a query, so 173 ms is not its cost at a rate that the service sustains.

What dominates is not known, beyond the workers' two thirds. The candidates are the evaluation of each of 3,000 datasets by itself (30 ms at
10 µs each), Calls pages for clustered variants, data that did not fit (a worker's memory had reached its bound), and confirmations every 10 s. The reads matter
twice, because a query that needs one from a site that is down is partial in spite of `stale_if_error_s`.

Three runs with default settings, at 100, 400 and 1,000 queries/s, gave no figures, and their profiles were empty. Each was ended by a timeout of 60 s. The likely cause is the driver's
preparation: it creates up to 2,005 tokens with one commit of the catalog each, which took 40 s in a smaller federation. Allow several minutes for each run.

## The control plane

Scale 0.25 with 300 sites, on a machine with three to five times as many threads as cores. The steps were not timed alone; the shares are from profiles.

| Cost | Share | Change |
| --- | --- | --- |
| One commit of the catalog for each dataset and token | 2,005 tokens took 40 s | Requests that wait for the catalog's lock share a commit. Each is validated against the earlier ones, and keeps its own version. Tokens take a few seconds. |
| A registration hashed its files under the key of every other dataset of its site | 18% of the coordinator | A file's identity contains its index's digest, so it needs no key, and two sets are intersected. One key for a site would have linked people across datasets. |
| The planner of grants ran for every change of the catalog | 14% while registering, 36% when idle | It wakes for changes of sites, and pauses for eight times its last duration. |
| Each worker visited each pool every 50 ms, and searched all for new demand | 34% of an idle worker | A pool without requests is dormant, and timers share their deadlines. |
| Pings listed the condition of each site | | They omit the healthy ones. |

Start and registration fell from 143 s to 66, 70 and 76 s, against a target of 60. The later runs had a high priority and resident counts, and the first had neither.
A run with only the first, third, fourth and fifth changes took 93 s under the later conditions.

A dormant interval of 500 ms failed a test, because a reader learns a site's idle timeout from its sweeps. It is now the sweeps' 200 ms. Restarting the 50 ms timer after each
dormancy failed another, which is sensitive to when withheld permits are released. The shared deadlines keep the phase.

## Results

`consortium-outages` at scale 0.25 without withdrawals or scans, one run each, with a high priority on a busy machine. No answer was wrong, and no read exceeded a cap.

| Mix and rate | Build | Answers | Latency | Service CPU |
| --- | --- | --- | --- | --- |
| Variants, 750/s for 30 s | `2290f4aa` and the changes above | All 22,416 complete | p50 7 ms, p99 188 ms. 13 of the 30 seconds had under 50 ms; the profile of the slowest is loads of hot blocks. | 8.5 ms |
| Variants and `records`, 850/s | `813ad390` | 56% complete, 44% busy | Seconds | 26 ms a sent query |
| The same, 425/s | `08c0909e` and the changes above | 70% complete, 7% partial, 23% busy | Seconds | 62 ms |
| The same with `--cache-mib 32768`, beside a test run | The same | 52% complete | Seconds | 46 ms |

Idle CPU with `cache_ttl_s` 20 was 0.99 cores in the first run, in which the workers send 900 confirmations a second.

**`records` is the gap.** One that no hot block answers costs about 0.3 s at the workers and 0.15 s at the coordinator, estimated from overloaded runs, which inflate it. The workers' time is unpacking resident pages (45%) and packing rows (13%).
The coordinator's is the sum of tracks and the merge of rows. The target's 30 uniform ones a second would thus need about 14 cores. The 70 hot ones cost the same until their blocks are loaded, and
those loads compete with them, so a cold start did not recover within 35 s. Variants wait in the same queues, although they need a fiftieth of the time.

A wrong guess: the hot cache is a twenty-fourth of `--cache-mib`, which shrinks with `--scale` while a gene does not. Four times the cache did not end the overload.

Next, in this order: run the rows of large regions below the priority of variants, at both ends; load hot blocks before the queries that they replace; send only the residual steps of tracks.

## Default settings

Scale 0.25 without withdrawals, 50 queries/s for 15 s from empty caches, `--cache-mib 32768`, one run at a load average of 30. All 771 answers were complete.

| Measure | Target | Result |
| --- | --- | --- |
| Start and registration | 60 s | 53 s |
| Idle CPU | 0.2 cores | 0.48 |
| Absent variants without a read, p99 | 25 ms | 19 ms |
| Worst class, p99 | 900 ms at 1,000/s | 1,008 ms |
| A query | | 86 ms of CPU and 129 reads |

`power-loss` on `full --scale 0.05` at 400/s without scans: none of 11,887 answers was busy or partial, and the worst second had a p99 of 4.4 s.
At full size, two runs at 400/s did not end within a timeout of 140 s, and gave no figures.
