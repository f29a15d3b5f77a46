# Source files: other scenarios, the peer and decoding

These figures are of version 0.1, at commit `c62d12f` unless they name another, and have not been measured on version 0.2. They use
[the method of `peak`](../../docs/performance.md#method). Rows marked † shared the machine with builds at a lower priority.
[The journal](../ablation.md) has the gain of each `--tuning` switch, which `benchmarks/ablation.py` measures.

TLS to clients and sites (`4dca22c`) costs 3 ms of p99, and 67 CPU seconds a run at the sites (57%) and 58 at the workers (5%). Checking the token,
groups and budgets takes 26 µs a query; an OIDC token was not timed.

## Other scenarios

| Scenario | Length | Target | Result |
| --- | ---: | --- | --- |
| `no-cache` (`cache_ttl_s` 0) | 120 s | p99 1 s; scans 60 s | p99 231; 222; 233 ms; scans 40.9; 34.9; 39.7 s |
| `panel` of 500 variants at peak | 30 s | 2 s | 1.25; 0.95; 1.07 s for the slowest of 6 |
| `uneven` † caps and latencies, on `synth --max-datasets-per-site 3 --exome --seed 7` (`660372e`) | 60 s | as `peak` | p99 300; 238; 319 ms; variants 294; 225; **312** ms; scans 14.8; 12.7; 12.2 s |
| `scans`: 200 of the largest contig | | 10 s | 1.5; 1.3; 1.2 s |
| `interactive`: 2,000 queries/s | 120 s | p99 1 s | 683; 583; 605 ms |
| `hot`: 10,000 queries/s | 20 s | p99 1 s | 391; 500; 393 ms |
| `interactive --rate 6000` (`fba633e`) | 15 s | 429 for the excess; bounded memory | 18% busy and the rest complete in each of three runs; at most 578 MiB a coordinator and 812 MiB a worker |
| `quiet` against `quiet --rate 120 --hot-percent 0` (`541b98f`) | | hot genes raise a site's reads at most 1.5 times | at most 1.05; 1.09; 1.12 times at any site |

- Without a cache, interactive reads take over half of the largest site's link, and one pass over that site takes about 35 s.
- The sites of `uneven` have median latencies of up to 60 ms and a p99 of up to 360 ms.
- 2,000 queries/s take 24 of the 32 cores. Their p99 comes from the first seconds, when the hot genes are loaded through the largest site's link.

## Against a pool of htslib readers

`benchmarks/peer` keeps cyvcf2 reader processes with open files and loaded indexes for each site. The same driver loads it and
checks its answers.

```sh
pip install -r benchmarks/peer/requirements.txt
fedvar bench --federation peak --scenario quiet --rate 8,16,24,30 --duration-s 20 -- python benchmarks/peer/server.py --readers 4
fedvar bench --federation peak --scenario contig -- python benchmarks/peer/server.py --readers 16
fedvar bench --federation peak --scenario interactive --rate 400,1000,1500,2000,2500 --duration-s 20
```

![The p99 against load, for fedvar and the reader pool](latency.png)

| | Reader pool | fedvar | Ratio (target) |
| --- | --- | --- | --- |
| Highest measured rate with a p99 within 1 s | 16/s: 865; 917; 1,181 ms. At 24/s it is 2.9 to 5.0 s. | 2,000/s: 635; 799; 787 ms. At 2,500/s it is 1.6 to 2.1 s. | about 125 (10) |
| One uncached `count` of the largest contig (`541b98f`) | 32.8; 29.8; 32.0 s | 1.36; 1.17; 1.35 s | 24 (5) |

Each command has the best of 4, 8 and 16 readers. The pool has no cache and ran without the stalling site; fedvar's rates are with it. `benchmarks/plot_latency.py` draws the plot from
`benchmarks/latency.csv`, which holds the median of three runs of 20 s for each point (fedvar at `426fd9d` and `fba633e`, the pool at `541b98f`).

## One file of 75,000 samples

`benchmarks/wide_file.py` counts the carriers of uncached variants in 1.2 GB of GT:AD:DP:GQ:PL, at a site without a bandwidth
limit. The figures are means of 6 variants at `7cc63fa` †, alternated with bcftools 1.16.

| Measure | Target | Result |
| --- | --- | --- |
| Bytes with a summary | 1,000 times fewer | 5,610 against 388 million |
| Without one, against bcftools | 10 times faster | 12.6 (0.53 against 6.63 s); **9.0** against bcftools on 8 threads |
| `fedvar summarize --threads 1`, 3 runs (`426fd9d`) | 150 MB/s; 0.5% of the source | 303; 211; 206 MB/s; 0.038% |

`benchmarks/many_files.py` (version 0.1.0) gives a median of 9.9 ms for an uncached point query in a dataset of 15,000 files, and 10.6 ms in one
of 150,000, which registers in 18 s at a site without latency.

On `full` without summaries (`unsummarized`, `e15cfd2`), one uncached variant takes at most 3.0 s, 6 GB and 39 core-seconds. On separate machines,
`decoding --scan-count 2` on 50 GB reaches 0.84 to 0.91 of linear from 8 to 64 workers of one core (five runs, `09309a1`).

## Decoding

CPU time on one core of a Zen 5 virtual machine, as ranges of 3 to 12 alternated runs of `cargo run --release -p fedvar-summarize --example decode_speed -- FILE...`.
Files of up to 100 samples are at `c62d12f`, and the others at `541b98f`.

| File | Samples | Times faster than `bcftools query -f '%N_PASS(GT="alt")'` | Target | Time over libdeflate's (target 2) |
| --- | --- | --- | ---: | --- |
| VCF, GT only | 987 to 75,000 | 32 to 115 | 10 | 0.2 to 1.5 |
| VCF, five fields | 830 | 15 to 21 | 10 | 0.6 to 0.8 |
| VCF, five fields | 75,000 | 16 to 26 | 10 | 0.6 to 0.9 |
| BCF, GT only | 1,946 to 75,000 | 17 to 84 | 10 | 0.1 to 1.6 |
| BCF, five fields | 751 | 2.5 to 4.6 | 2 | 0.4 to 0.7 |
| BCF, five fields | 75,000 | 19 to 25 | 2 | 0.1 to 0.2 |
| VCF of HG002 (Genome in a Bottle) | 1 | **7.2 to 8.9** | 10 | 1.7 to **2.4** |
| VCF, GT only | 10; 100 | **4.5 to 7.1**; 10 to 29 | 10 | **4.6 to 7.2; 2.3 to 3.7** |
| BCF, GT only | 10; 100 | **1.1 to 4.7; 5.7 to 9.4** | 10 | **3.3 to 6.5; 2.4 to 4.2** |

- The five-field rows need AVX-512 VBMI2. Without it, libdeflate inflates those files, and the VCF of 830 samples gives **8.0 to 9.5** and the BCF of 751
  **1.7 to 1.9**. Only Zen 5 was measured. With every core busy, the worst runs of these two were 14.4 and 2.2.
- The narrowest file of `peak` has 365 samples. In files of up to 100 samples, the time is mostly the fixed cost of a record, about 370 ns for HG002.
