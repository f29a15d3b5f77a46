# A file for each patient

Commit `7f03db0` on one AMD EPYC virtual machine with 32 cores. Misses are bold. [The journal](../dataset-summaries.md) has the causes.

The `hospitals` federation has 84,000 people in 50,280 files (3.7 GB) on a genome of 20 Mb. 20 labs hold a VCF or a gVCF for each of
200 to 20,000 patients, 10 sites hold batches of exomes with four capture kits, and 10 hold cohorts. Every dataset has a
[summary](../../docs/reference/summaries.md), and one in four has withdrawn people whom it still holds. The lab with 500 genome gVCFs stalls 2% of its
reads. The caches hold 15% of the summaries' bytes.

## Peak load

400 queries/s, and 200 scans every 30 s. All 183,922 answers were complete and equal to the model's.

```sh
fedvar synth --profile hospitals --seed 2 --directory hospitals    # 45 s; --scale and --people-scale shrink it
fedvar bench --federation hospitals --repeat 3
fedvar bench --federation hospitals --scenario no-cache,weekly-update --duration-s 45
```

| Scenario | Worst class's p99 | Slowest `count` scan | Slowest `records` scan | Targets |
| --- | --- | --- | --- | --- |
| `peak`, 3 runs of 120 s | 238, 231, 241 ms | 0.55, 0.49, 0.59 s | 0.83, 0.62, 0.83 s | 250 ms; 1 s; 5 s |
| `no-cache` | 268 ms | 1.0 s | 0.78 s | 400 ms; 15 s |
| `weekly-update`: all 20 labs summarize and register again | 238 ms | 0.50 s | 0.64 s | No wrong, partial or busy answer |

The worst class is uncached regions, for which the sites' latency allows an estimated 175 ms. Uncached variants have a p99 of 142 to 153 ms.

## Groups and burdens

`--scenario peak,questions --duration-s 40` at `c05b575` without LTO, alternating on three seeds while other programs ran. `questions` adds to `peak`,
each second, 40 variant counts and 10 burdens of a gene's variants below 1%, all by ancestry and status. Every group equalled the model's.

| p99 in ms | Target | `peak` | `questions` |
| --- | --- | --- | --- |
| Grouped variant count | 400 | | 189; 156; 165 |
| Burden, the slower of CDS and whole gene | 1,000 | | 421; 488; 444 |
| All other interactive queries | As in `peak` | 204; 166; 176 | 186; 163; 170 |
| Their worst class | As in `peak` | 288; 223; 248 | 262; 237; 260 |

## Summarizing

Single runs of `python3 benchmarks/hospitals.py hospitals`, with up to four of its measurements at a time, which lowers the figures
for 16 threads. Rates are million records for each CPU second. Version 0.4 needs [1.6 to 2 times the CPU time](../summary-parts.md#speed) of 0.3.

| Files | Rate on one thread | Target | Share of linear on 16 threads (target 0.8) | Size against the files | Target |
| --- | --- | --- | --- | --- | --- |
| 2,000 genome VCFs | **1.55** | 2 | **0.79** | **5.7%** | 5% |
| 20,000 exome VCFs | **1.01** | 2 | **0.53** | **5.8%** | 5% |
| 250 genome gVCFs | **1.76** | 4.5 | **0.59** | **4.5%** | 1% |
| 2,000 exome gVCFs, clipped to their targets | **1.41** | 4.5 | **0.52** | 2.6% | 5% |

| Measure | Target | Result |
| --- | --- | --- |
| 500 genome VCFs on one thread (5.8 s), against `bcftools merge` 1.16 (56.8 s) | 20 times as fast | **9.8** |
| Against DuckDB 2.0.1 writing carrier lists, without normalization or denominators (8.7 s) | 3 times | **1.5** |
| 100,000 exome files on 8 threads, with 1,024 descriptors | Rate 1.5; 1 GiB | **0.75**; 857 MiB; 14 s |
| 40 files of 5 million records, without a reference | The same | 1.55; 524 MiB; 17 s |
| Adding 1% to 20,000 exomes | A tenth of the first run's 2.85 s | **0.40 s**; it reads 200 files |
| An uncached variant of 20,000 people, after 50 updates | 1 read, 10 kB | 1.00 reads, 3.9 kB |
| The same with withdrawn people | 2 reads, 64 kB | 1.00 reads, 21.6 kB |
| p50 and p99 of a site, while 8 clients query 4,000 files without a summary at another | As alone: 4.5 and 10.2 ms | 5.1 and 6.6 ms |
