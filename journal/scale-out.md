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

The target is 0.8, and the median was 0.76.

### Large tasks wait at the coordinator

We then sampled each node's CPU twice a second and read the workers' counters. "The owner works from the front" was wrong: a
worker starts 12 jobs at once and advances them together, so a stolen task was already partly done, and its owner finished it anyway.
A scan had 632 tasks of 120 MB, each 1.8 s on one core.

| One run with 64 workers, 25.9 s | Seconds |
| --- | ---: |
| The needed work, at the speed of these machines | 17.7 |
| Repeated work: 808 tasks instead of 632, and 90 GB instead of 76 | 3.1 |
| Idle workers at the start and in the tail | 5.1 |
| Site hosts, which used 55 to 110% of their 200% | 0 |

| Option | Why not, or why |
| --- | --- |
| Let a worker run 2 or 3 large jobs at a time, in order, and cancel the stolen ones | Not built. Two hung sites would stop all of its scans, and a strict order conflicts with the turns of users. |
| Ask the owner to give up a task that has not started | Not built. It needs a new method and a table of waiting jobs by query. |
| **Keep tasks of 16 MiB or more at the coordinator until their reader has room** | Chosen. A deferred task moves at no cost, and the worker is unchanged. |

The cost is sharing. Two scans that overlap at different offsets no longer meet at the worker, which matters only at a site with
`cache_ttl_s` 0, because shard totals serve the later one elsewhere. A worker with 8 tasks of other scans for each thread therefore gets
every task at once, and `query.min_deferred_task_kib` restores the old behavior. That cost was not measured.

| Version, 64 workers | Seconds |
| --- | --- |
| All tasks sent at once, and repeated by idle readers | 33.6 (first use of the machines), 25.9 |
| Deferred | 21.4, 20.9, 22.7 |
| At most 2 tasks of a scan at its own reader | 22.8, 23.4, 22.2 |
| And at most 1 at another reader, because two coordinators saw the same idle worker and sent it 4 | 23.1, 21.9, 21.8 |

The last three rows differ by less than the machines did: the work alone took 17.5, 17.7 and 18.3 s of them.

| Machines | Deferral and stealing | 8 workers | 64 workers | Fraction of linear, from the mean of 8 |
| --- | --- | --- | --- | --- |
| First set | On | 147.6, 158.3, 159.8 s | 23.1, 21.9, 21.8 s | 0.84, 0.88, 0.89 |
| Second set | On | 154.8, 153.3 s | 22.4, 21.1 s | 0.86, 0.91 |
| Second set | Off | 161.4, 198.1 s | 31.7 s | 0.71 |

Each 8-worker run had its own workers, one coordinator and 13 site hosts. The fastest of them against the slowest run with 64 gives 0.80.
In the second set a worker read 42 to 97 MB in each busy second, and the two runs with 64 used 0.83 and 0.84 of the total capacity.
That set has fewer than three runs because it lost a site host, one small deployment did not start, and our schedule replaced the
cluster during two runs.

A run reads 76 GB for 51 GB of source, at any number of workers. Each shard of four index windows also read the window
before it, which `scan-order.md` removes.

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

## The wave of scans, profiled

The runs below have the cache at 1% of the source, which is 90 kB a worker. That holds neither the indexes nor the hot genes,
so the sites serve 55,000 reads/s, a sixth of them indexes. We had `perf`, each thread's CPU and the workers' counters.

| Suspect | Finding |
| --- | --- |
| Coordinators | No. They use 3 of 8 cores, and 4 in a wave. 99% of the commits took under 0.1 s. |
| Workers of one core | Yes. Interactive load alone takes 68% on average, about half of it in the tunnel and the kernel, and 90 to 100% on the slowest machines. Every query waits for those. |
| The class of the scans | Yes. At this scale a contig has 0.5 to 2.5 Mb, so none was a scan. 77% were batch queries, on the network threads of interactive tasks and at nice value 3, and the rest interactive. |
| TLS handshakes | Yes, in the first wave: each worker opened 390 connections in 3 s, and decoded a third as much as usual meanwhile. |
| Site hosts | Near their limit for one second of each wave. |
| First use of memory | Not separated. Page faults were 6% of the network thread's time in the first wave. |

Each row is one run of 33 to 65 s, and includes the kept changes above it. All but the first have the same seed.

| Change | Cores a worker | Worst second's p99 in ms: first wave; second wave | p50 between waves |
| --- | ---: | --- | --- |
| None | 1 | 6,000 and 399 busy; 4,250 | 290-700 |
| Batch regions on the scans' network threads, nice value 10, batched results, and avoiding overloaded workers | 1 | 4,120 and 241 busy; 1,780 | 260-490 |
| Paced handshakes, a read counted for each dataset of a long region, and hot zones (`worker-cache.md`) | 1 | 1,970; 2,870 | 310-460 |
| Not kept: window loads limited to what hits pay for | 1 | 3,270; 2,080 | 260-380 |
| Two cores | 2 | 1,340; 1,490 | 230-250 |
| No new connection for bulk reads while they are late | 2 | 1,020; 1,320 | |
| Not kept: batch class from 200 kb instead of 500 kb | 2 | 830; 1,170 | |
| Not kept: a slow start from 2 bulk reads | 2 | 1,500; 1,150 | |
| Not kept: scans' network threads at nice value 0 | 2 | 1,230; 1,570 | |

- **Overloaded workers.** The first signal was a moving mean of the ping time. It failed two tests, because one pause moved a
  worker's tasks for half a second. The signal is now the lower of the last two pings. A count of outstanding tasks was rejected on
  paper: a slow site would mark all of its readers. Only queries that are expected to read the sites move, so no cached window is lost.
  This change was not timed alone.
- **Limiting window loads** cut them from 1.7 million to 0.1 million, but hits fell from 1.3 to 0.6 million and the CPU stayed.
- **The lower batch threshold** would give genes such as TTN the batch class's timeout and priority, for a gain near the noise.
- **The slow start** halved the reads above 256 ms and did not shorten the queries. That disproved our guess that the delay was in the links.
- **What remains** is on the worker. Timers showed that a 10 ms sleep on its interactive runtime took 75 to 250 ms at two thirds of the
  workers during a wave, and a read passes through that runtime several times. Interactive decoding hardly waited. We guessed at locks
  held by threads of low priority, but nice value 0 made it worse. The next guess, untested, is that the kernel does not treat a core
  that runs a nice thread as idle.

Runs of 120 s, each with new processes and a new seed. No answer was wrong, partial, busy or lost, and no read exceeded a cap.

| Cores a worker | Worst class p99 | Slowest scan | Note |
| ---: | ---: | ---: | --- |
| 2 | 1,019 ms | 2.6 s | |
| 4 | 708 ms | 1.4 s | |
| 4 | 1,232 ms | 2.9 s | One coordinator's host took 4.6 of its 8 cores (steal time) when sampled. |
| 4 | 920 ms | 2.0 s | The same, 4.3 cores. |

In a run of 90 s with 4 cores, 30 workers left after 35 s (25 by SIGTERM, 5 by SIGKILL) and 30 joined 20 s later. All 36,600 answers were complete
and right, no ID was lost, and no read exceeded a cap (highest concurrency 242 of 300). The worst class's p99 was 930 ms, and no second's
p99 from the departures on was above 860 ms.

## From 3 to 12 machines, with resident counts

**The question.** One machine of 32 cores is full at a few hundred queries/s of `consortium`, and the manual tells operators to add machines. Do 12 equal machines
answer 3.4 times the resident variants and `records` of 3, without a busy response? If not, what limits them?

Processes on one machine cannot answer it: 12 service machines and their sites need more cores than it has, and they would share its memory bandwidth, its disk and its
loopback. Three costs may not divide. A probe goes to every worker, three voters store every result, and each coordinator loads its own hot blocks.

**The size.** In a rehearsal on loopback, three coordinators and three workers took 1.2 cores without any query, and the leader of 12 coordinators took 0.7 under a light load.
On machines of 2 cores those fixed costs would decide the ratio, so each has 4.
