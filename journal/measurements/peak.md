# Peak load on unmodified files

The method is [today's](../../docs/performance.md#method).

Profile `peak` for 120 s on 32 otherwise idle AMD EPYC cores, with 3 coordinators and 4 workers. The two commits alternate, three runs
each, and every pair has another seed. No answer was wrong, partial, busy or failed. A single figure is the median.

| Measure | 0.2 (`4ad21c7`) | 0.3 (`76b4f18`) |
| --- | --- | --- |
| p99 of the slowest class | 202; 197; 193 ms | 201; 209; 203 ms |
| p50 of interactive queries | 10 ms | 13 ms |
| Slowest scan | 16.4; 17.0; 16.3 s | 16.5; 17.1; 17.1 s |
| p50 of count scans | 6.1 s | 7.3 s |
| Reads | 671,000 (73 GB) | 675,000 (74 GB) |
| CPU time of the workers; of the coordinators | 1,207; 308 s | 1,379; 370 s |
| Maximum memory of a worker; of a coordinator | 756; 378 MiB | 738; 422 MiB |
| Startup of the benchmark, with the registration of all files | 20.5 s | 42.4 s |

## Inconclusive answers

Of about 3,000 random SNVs and indels without a hit on each of `peak --scale 0.01` and a small `hospitals`, none is inconclusive (target: under 2%). With each public test file
as the only dataset, 22.6% of 14,869 SNVs at random positions in its span are. The reason is always `no_genotypes`, mostly in files that hold only
structural variants, in gVCF blocks without reads, and in one syntax example.
