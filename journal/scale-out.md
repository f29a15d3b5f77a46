# Scale-out on separate machines

## Setup

144 virtual machines (AMD EPYC): 3 coordinators and the driver with 8 cores each, 40 site hosts with 2 cores, and 100
workers with 1 core and 4 GiB. TLS throughout; `benchmarks/distributed.py` started and registered the nodes. Traffic
passed through tunnels that ran on the same cores (17 of a worker's 77 CPU seconds in the first run), and processors
differ between machines by up to a factor of 2. The figures compare worker counts; they are not a core's speed.

## Decode-bound scans, 8 to 64 workers

`--scenario decoding --scan-count 2` on `full --scale 0.02 --people-per-site 7500` without summaries: two counts of
500 kb at 40 sites, about 50 GB. Every answer was checked.

| Version | 8 workers | 64 workers | Fraction of linear |
| --- | --- | --- | --- |
| At most 32 runs in a contig, placed by hash | 147.8 s | 42.0, 39.5 s | 0.44-0.47 |
| Runs of about 16 MiB or more, and stealing | 143.4 s | 24.9, 21.9, 23.7 s | 0.72-0.82 |

The 8-worker runs were made once each. The two changes were not timed apart; `--tuning query.steal_tasks=false` does that.

The limit of 32 runs was chosen for `peak`, where it keeps a scan's tasks few. On wide files it made a run 320 MB, so
the whole test was about 160 tasks for 64 workers, and the slowest worker set the time. At full width a 100 kb region would
have been one task for each site. A large contig now has up to 4,096 runs.

Smaller runs cannot make up for a slow machine, so idle readers also repeat a scan's last tasks. Options:

| Option | Why not, or why |
| --- | --- |
| Send each task to the least loaded reader | Concurrent scans would no longer meet at one reader and share their reads. |
| Steal whenever a reader is idle | At `peak` the largest site's link is the limit while workers are idle. A second read would lengthen the scan. |
| Steal only from a worker whose recent pings found data waiting to be decoded | Chosen. It needs no cancellation: the owner works from the front and the others from the end. |

The target is 0.8, and the median is 0.76. We did not find out how much of the rest is repeated work, the last task on a
slow machine, or the site hosts.

## Peak load, 200 sites and 100 workers

`peak --scale 0.1 --sites 200` (0.92 GB), 400 queries/s and 200 scans every 30 s.

| Run | Worst class p99 | p99 by second |
| --- | --- | --- |
| First use of the machines, 16 MiB of cache a worker, 40 s | infinite: 1,461 of 16,028 were busy | over 5 s for 6 s, then 140-430 ms |
| The same cluster again, so that nearly everything was cached, 35 s | 230 ms | 75-310 ms |
| New cluster, 1 MiB of cache a worker, all lanes opened by the first ping, 45 s | 3,598 ms | 2.4-4.0 s at the start of each wave of scans, 230-400 ms otherwise |

None of the three had a wrong answer or a lost ID. The target of 1 s is missed. The first guess was cold connections,
but the second wave of scans, on warm connections, also took 2.5 s. The likely cause, not confirmed by a profile: priority
applies to permits and decoding threads, but not to the threads that serve sockets, and a wave is tens of thousands of
small scan reads through TLS on workers with one core.

In a fourth run, 30 workers left under load (25 by SIGTERM, 5 by SIGKILL) and 30 joined 10 s later. The p99 of a second
rose to 1.5 s when they left and to 3.4 s when they joined, and was back under 500 ms within 2 s and 5 s. A few queries
in its third second got no complete answer. The run's count of wrong answers was not kept, so it shows latency only.
Over the last two runs no site counted a read above its cap; the highest concurrency was 181 of 300.

## Network threads for scans

Workers now run scan tasks on a second runtime. To see the effect without other load, each of three 8-core machines ran a
whole cluster: `peak --scale 0.15`, 100 queries/s and one wave of 200 scans on empty caches, which is four times the
benchmark's scans for each core. The table has the p99 of the first second in ms, for two seeds on each machine, in the
order of the runs. The first run on a machine also paid for the first use of its memory.

| Variant | Machine 1 | Machine 2 | Machine 3 |
| --- | --- | --- | --- |
| One runtime | 4,289; 3,423 | 4,355; 3,554 | 4,351; 3,858 |
| Two runtimes | 1,233; 2,687 | 2,798; 2,293 | 2,741; 4,037 |
| Two runtimes, and scans decoded under `SCHED_IDLE` | 1,884; 2,916 | 2,163; 4,216 | 2,138; 3,662 |

Two runtimes won five of six pairs, and two of the three that the first use of memory did not affect. The wave took
10-12 s in every variant. So the shared run queue was a part of the cause and not the whole: seconds of delay remain. The
sites run on the same cores at normal priority here, and a fifth of the time is in the kernel. `SCHED_IDLE` made no
consistent difference. Nine earlier runs on a machine that was also compiling varied from 1.1 to 5.8 s in all three
variants and decided nothing. The run with 100 workers was not repeated.
