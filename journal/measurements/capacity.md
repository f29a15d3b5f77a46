# Capacity at the real size

The `full` federation has 3 million people in 55,800 files and 1.6 PB at 40 sites, each with one dataset summary. The sites compute
the files and summaries on demand, at 10 Gbit/s, and one stalls. The genome repeats and is diploid throughout. Every answer is checked.
No run below had a wrong answer, a lost ID or a read above a cap. Misses are in bold.

```sh
fedvar synth --profile full --directory full    # 3.8 GB on disk
fedvar bench --federation full --scenario interactive --rate 6000 --start-delay-s 8
```

The delay lets the workers load the 10 GB of [keys](../../docs/internals/workers.md#resident-data). All other caches start empty.

## 0.4 against 0.3

**0.4 is slower than 0.3 on this federation.** Its evidence rules cost more than its optimizations save. `b6125334` and `0678595` alternated on 32 otherwise idle AMD EPYC cores,
with `--cache-mib 32768` and 16 codegen units, on three seeds. The runs are short, so empty caches weigh heavily in them.

| Scenario | Measure | Target | 0.4 | 0.3 |
| --- | --- | --- | --- | --- |
| `interactive`, 4,000 queries/s for 12 s | Worst class p99 | 300 ms at 10,000 | **4,149; 741; 729 ms** | 1,171; 304; 306 ms |
| | The same in the steady phase | | 237; 221; 233 ms | |
| | Service CPU for each query | 1.0 ms | **5.3; 5.0; 5.0 ms** | 4.1; 3.8; 4.1 ms |
| | Reads for each query | | 6.2 | 5.1 |
| | Memory of a worker | | 8.1 GiB | 4.2 GiB |
| 6,000 queries/s for 12 s, once | | | **4.5% busy** | |
| `peak` for 35 s, once | Worst class p99; that of `exists` | 150; 10 ms | **187; 111 ms** | |
| | Slowest scan | | 0.4 s | |

### A central database

`benchmarks/central_peer.py` compares the CPU time of a warm query with that of ClickHouse, which holds the merged rows of `hospitals --people-scale 0.25`. ClickHouse
gives no denominator for an unlisted variant, and stores no query. These are two runs at `382134b4` on a machine with a load of about 100 on 32 cores, so only the ratios are meaningful.

| Query | fedvar | ClickHouse | Target |
| --- | --- | --- | --- |
| A variant | **2.7; 1.8 ms** | 1.5; 1.4 ms | A quarter |
| A region's rows, as Arrow; as JSON | **18.7; 15.0 ms** | 5.0; 4.6 ms, both as JSON | Half |
| A list of 10,000 | **3,500; 3,400 ms** | 266; 209 ms, or 18 ms from a dictionary in memory | Half |

The sections below were measured on earlier versions.

## One machine

Everything runs on 32 otherwise idle AMD EPYC virtual cores: 3 coordinators, 4 workers, 40 sites and the driver. The first seconds, with empty
caches, set the worst class's p99. These runs of 120 s alternated with the released `8b0b9a7` on three new seeds, after an unreported
run of 10 s on the new machine.

| Scenario | Target | `be29ae0` | `8b0b9a7` |
| --- | --- | --- | --- |
| `interactive`: queries/s | 8,000 | **6,000** | 1,000 |
| Its worst class p99 | 500 ms | 262; 380; 370 ms | 209 ms |
| Service CPU for each query | 2 ms | **2.9 ms**: coordinators 1.1, workers 1.8 | 13.0 ms |
| Reads for each query | a quarter | 4.4 | 21 |
| `peak`: worst class p99 | 200 ms | 185; 188; 186 ms | 225; 249 ms |
| Its `exists` p99 | 25 ms | 13; 14; 14 ms | |
| Its slowest scan | 2 s | 0.9; 0.7; 0.4 s | 3.7; 3.3 s |

The output of two `interactive` runs of `8b0b9a7`, one at 1,250 queries/s, was lost, so its highest rate may be above 1,000. Its `peak` ran
twice, and the host withheld CPU time around both runs.

The following are single runs, of `b4a74a1` unless stated. "Later" is the range of each second's p99 over all interactive queries, from second 8 on.

| Scenario | Target | Worst class p99 | Later | Service CPU; reads for each query |
| --- | --- | --- | --- | --- |
| `interactive`, 6,000 queries/s for 120 s | 500 ms at 8,000; 2 ms of CPU | 490 ms | at most 235 ms | **3.0 ms**; 4.4 |
| 7,000 queries/s for 15 s | | **0.2% busy** | at most 190 ms | 2.8 ms; 4.8 |
| 8,000 queries/s for 20 s | | **2.2% busy**, in seconds 2 to 5 | at most 257 ms | 2.6 ms; 4.4 |
| 6,000 queries/s for 10 s, as the machine's first run | | **3.4% busy**, in seconds 2 to 4 | at most 191 ms | 3.4 ms; 4.7 |
| `hot`, 15,000 queries/s for 45 s (`dfb8ebd`) | 100 ms | **1.8% busy**, in the first 3 s | at most 120 ms | 1.1 ms; 0.12 |
| `summarized-withdrawals` on [`hospitals`](hospitals.md), 5,000 queries/s for 45 s (`dfb8ebd`) | 500 ms | **2,713 ms**; all complete | **up to 2,613 ms** | 3.7 ms; 1.8 |
| `worker-killed` after 32 s, 4,000 queries/s for 70 s without scans (`dfb8ebd`) | 500 ms again within 90 s | 1,726 ms; all complete | **1.0 to 2.0 s at the end**, 38 s after the kill | 4.3 ms; 5.8 |

The three remaining workers have room for only 8.2 GB of the keys. The loss of the leader was not measured at this rate.

![The p99 against the rate of queries](capacity.png)

### Lists

One run of 45 s each, at peak load and `dfb8ebd`.

| Scenario | Target | Time of a list | Worst p99 of the other queries |
| --- | --- | --- | --- |
| `panel --panel-variant-count 10000` | 1.5 s | Median **1.6 s**, at most 1.8 s | 224 ms |
| `panel --panel-variant-count 100000` | 15 s | 8.8; 9.5 s | 527 ms |

On 2,000 datasets of 20 variants each, a list of 250,000 variants takes 11.4 s (`benchmarks/many_datasets.py`, `69e614d`, one run on 8 cores).

### 200 sites and 2,000 datasets

`benchmarks/many_datasets.py` at `0791c62` without cross-crate LTO, one run on 8 cores. The target for a hot query is 3 ms of service CPU. The
figures include the idle nodes' 0.8 cores, and few clients share few commits.

| Query | 64 clients | 8 clients |
| --- | --- | --- |
| Variant | **3.8 ms** | **9.9 ms** |
| Region `records` | **4.6 ms** | **10.8 ms** |
| Region `count`, which needs the workers unless everybody is a carrier | **34 ms** | **42 ms** |

### 300 sites and 3,000 datasets

`consortium` has 20 million people on a twentieth of the genome. This is one run of `1d0f2145` without LTO, with resident counts and 32 GiB of cache. The service was overloaded.

```sh
fedvar synth --profile consortium --no-withdrawals --directory consortium
fedvar bench --federation consortium --scenario consortium-outages --rate 300 --scan-count 0 --duration-s 25 --idle-s 5
```

| Measure | Target | Result |
| --- | --- | --- |
| Complete answers | 99.9% at 1,000 queries/s | **32%** at 300 queries/s; 13% partial, 55% busy |
| Service CPU for each answered query | | 170 ms, two thirds at the workers |
| Idle CPU, with `cache_ttl_s` 20 | 0.2 cores | **0.9 cores** |
| Start and registration (`cluster up`, with resident keys only) | 60 s | **110 s** |

## Separate machines

`benchmarks/distributed.py` deploys a federation for `fedvar bench --attach`, and `fedvar synth --served-sites` generates only one
host's sites. These runs are of `0791c62` without cross-crate LTO. Traffic used TLS and tunnels that ran on the same cores, and some
machines lost up to a third of their time to other tenants. The runs of a row followed each other on one cluster.

| Scenario | Target | Result |
| --- | --- | --- |
| `peak` for 120 s on `--sites 200`; 3 coordinators, 12 workers and 6 site hosts of 8 cores; three seeds | p99 400 ms; scans 5 s | **1,716**; **1,050**; **706** ms; scans 3.8; 2.1; 2.2 s |
| The same at `be22933`, on other machines, with 24 workers of 4 cores | | **688**; **419**; 380 ms; scans 1.1; 1.2; 1.6 s |
| The first layout twice, with a new cluster for each [run of 58 s](../read-cost.md#200-sites); `a78ae17` | | **2,396**; **5,076** ms |
| The same machines and seeds at the later `3af777a`, with `query.sums_rows_at_workers`, as in the first row | | **1,988**; **1,824** ms |
| The same without it, which is the default | | **1,549** ms; **partial answers** while a site host lost up to 43% of its CPU time |
| `hot` on `--scale 0.25`; 3 coordinators of 4 cores, 6 workers of 8 | p99 500 ms | 6,000 queries/s: **1.0%** and **9.6% busy** in two runs. 8,000: **8.8% busy** |
| The same with 9 coordinators, 3 of them voters | 2.4 times the rate | 14,400 queries/s: **2.6% busy**. 16,000: **3.5% busy** |

At 200 sites, the p99 over all interactive queries was 390, 270 and 252 ms. The slow ones are in the first 2 to 3 s and at each wave of
scans, which starts 40,000 tasks at once.

`hot` ran for 20 to 30 s from nine drivers with one seed, which started up to 10 s apart, so the full rate lasted for only a part of a run.
Nine coordinators took 2 to 2.7 times the rate of three at a similar share of busy responses. Neither's highest rate without any was found.

![Throughput against the number of coordinators](throughput.png)

`benchmarks/plot_latency.py` and `plot_throughput.py` draw the plots from `capacity.csv` and `throughput.csv`.
