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

### Method

Each service machine had 4 AMD EPYC virtual cores and 16 GiB, and ran one coordinator (`--hot-cache-mib 1024`) and one worker (`--cache-mib 2560`). Three coordinators were voters.
One machine of 8 cores ran the 300 sites and the driver. TLS throughout, through tunnels that took about a tenth of each machine. Processors differed by up to a fifth in a
hashing test, and machines lost up to 30% of their time to other tenants; one lost 45%, and was replaced. The build was `74653989` without LTO, so it precedes the window on reads.

```sh
fedvar synth --profile consortium --scale 0.125 --no-withdrawals --directory F    # 17.7 Mb; two copies with counts take 3.9 GB
benchmarks/distributed.py start|register|attach --resident ...
fedvar bench --attach --federation F --directory D --scenario interactive --mix variants-and-records --only-hits --duration-s 25 --seed SEED --rate RATE
```

The runs followed each other on one cluster, in the order of the table; the sizes were not alternated. Hot blocks expire within a minute, and checking a run took 20 to 50 s, so a run
could start *cold* although the previous one had its seed. We did not record that, and afterwards marked the runs that followed a new seed, a new process or a pause of 40 s or more.
A *ramp* is two unchecked runs of 22 s at lower rates, without a pause.

### Runs

**The target is missed: 12 machines answered 900 queries/s without a busy response, and 3 answered 525, which is 1.7 times.** With the next steps, 1,100 and 600, the ratio is between 1.5 and 2.1.
No answer was wrong, no ID was lost, no read exceeded a cap, and no leader changed.

| Machines | Seed | Start | Queries/s | Busy | Partial | Worst class p99, ms | CPU ms a query: coordinators + workers |
| --- | ---: | --- | ---: | ---: | ---: | ---: | --- |
| 3 | 1 | Cold, 15 s | 100 | 0 | 0 | 698 | 17.3 + 20.7 |
| | 1 | | 300 | 0 | 0 | 6,353 | 12.3 + 13.9 |
| | 1 | | 450 | 0 | 0 | 3,463 | 8.2 + 7.6 |
| | 1 | | 600 | 2.3% | 0 | | 7.2 + 6.9 |
| | 1 | | 750 | 27% | 0 | | 6.2 + 6.1 |
| | 1 | Cold | 300 | 0 | 0 | 7,758 | 12.5 + 14.6 |
| | 1 | | **525** | 0 | 0 | 1,561 | 7.2 + 6.6 |
| | 2 | Cold | 300 | 0 | 0 | 2,548 | 10.4 + 9.0 |
| | 2 | | 450 | 0 | 0 | 1,798 | 8.4 + 7.3 |
| | 2 | | **525** | 0 | 0 | 1,616 | 7.6 + 6.7 |
| 12 | 1 | Cold | 600 | 3.4% | 22% | | 19.7 + 25.5 |
| | 1 | Cold | 600 | 2.2% | 6.2% | | 19.3 + 25.4 |
| | 1 | Cold | 1,000 | 31% | 29% | | 13.5 + 17.1 |
| | 2 | Cold | 300 | 0 | 0 | 1,287 | 30.2 + 26.1 |
| | 2 | | 525 | 0 | 0 | 2,363 | 20.3 + 16.0 |
| 12, with all queries at the 3 voters | 2 | Cold | 525 | 5.1% | 0 | | 13.9 + 11.6 |
| | 2 | | 800 | 5.6% | 0 | | 10.1 + 7.9 |
| 12, with large sites spread | 2 | Cold | 525 | 0 | 5 queries | 8,765 | 23.1 + 24.4 |
| | 2 | | 800 | 0 | 0 | 1,698 | 14.8 + 11.7 |
| | 2 | Cold | 1,100 | 32% | 9.0% | | 12.1 + 17.5 |
| | 2 | Ramp | 1,100 | 2.0% | 0 | | 12.4 + 11.2 |
| | 1 | Ramp | **900** | 0 | 0 | 3,688 | 14.4 + 12.6 |

The CPU times include idle time, and are for each query sent. The sites' and driver's machine was at most 26% busy, the driver lagged by at most 65 ms, and the sites
got under 400 requests a second, so neither limited these rates.

`--mix variants` ran for 10 s on seed 2, each time after a run above. Its highest rates were not found.

| Machines | Queries/s | Result | CPU ms a query |
| --- | ---: | --- | --- |
| 3 | 3,000 | 1.9% busy, all in the first second | 1.8 + 0.6 |
| 12 | 3,000; 6,000 | None busy; p99 568; 1,166 ms | 4.3 + 1.6; 2.9 + 1.1 |
| 12, with large sites spread | 8,000, cold | 5.9% busy. The driver lagged by 3.4 s, so this run shows no limit of the service. | 1.8 + 1.1 |

### The bottleneck

CPU is the limit at both sizes. Three machines were 86 to 93% busy at 600/s. On twelve, **a query costs about twice as much**, and the busiest machine is full when the mean one is at three quarters.

| Cause | Evidence |
| --- | --- |
| Each coordinator loads its own hot blocks, and sees only a twelfth of the queries that make a block hot | At 800/s the same 12 workers took 7.9 ms a query for 3 coordinators, and 11.7 ms for 12; the placement also differed. After the three overloaded runs, one coordinator had answered 921 of its about 3,200 hot queries from blocks. |
| Idle cost grows with the cluster | An idle coordinator took 0.07 to 0.14 cores among 3, and 0.19 to 0.64 among 12. With the workers, 0.6 cores became 4.7, sampled once, soon after a restart. Each pings every worker and every other coordinator; we did not profile it by function. |
| Fewer queries share each commit, and a probe goes to every worker | A variant at 3,000/s cost 2.4 ms on 3 machines and 5.9 ms on 12. The two were not separated. |
| Uneven workers | See below. At this scale the largest site has only 24 runs for its 12 readers, which a whole genome would not have. |

A cold start is worse on the larger cluster. All coordinators load the same blocks at once, beside the queries that those blocks would answer, and tasks then pass their timeout
of 10 s. That gave partial answers where 3 machines gave only busy responses.

Our guess had been that the three voters would limit the rate, because they store every result. They were up to 20 points busier than the mean, which is less than the causes above.
Sending all queries to them failed, because 4 cores shared with a worker are too few. Three large coordinators with many workers were not run, and are what the figures suggest.

### Large sites shared their readers

Only the number of sites of each worker was even. Workers joined one at a time, and each took the first movable sites of the fullest worker. So the sites that sort first moved again and again, and
`site02` to `site07`, which are the largest after `site01`, all had the same two readers. Those two were 94 to 99% busy while four others were under 65%.

| Option | Fullest worker's resident bytes over the mean, in a model of the planner: 9 workers join one at a time | Verdict |
| --- | --- | --- |
| Even numbers of sites | 1.8 | What existed. Measured: 1.98. |
| Even sums of caps | 1.3 | A worker had 20 to 198 sites. A cap also grows with a site's latency, and small sites cost more than their caps say. |
| Even sums of the datasets' sizes | 1.0 | Not built. Every registration could move readers, and the planner would have to walk all datasets. |
| **Even numbers among the sites with a cap of at least each power of two** | 1.2 to 1.3 | Chosen. Measured: 1.26. With equal caps it is the old rule. |

Its own gain in rate is not known: the old build had no warm run above 525/s, and the slow machine was replaced at the same time.
The new rule could move the readers of small caps more often. `crash-loop` on 200 sites with caps of 2, 4 and 300 and 6 workers had no partial answer among 2,289 in 120 s.

### What is next

1. Send a hot block's queries to one or two coordinators, or copy blocks between coordinators.
2. Fewer pings, or pings that are shared, in a large cluster.
3. A cold start that refuses queries before tasks time out.

## Memory for the sizing guide

`consortium --no-withdrawals` with 3 workers and 3 coordinators on one machine, one run each, without load. A worker's memory is anonymous, except in the cell marked RSS.

| Genome | Resident keys | Workers in all | With counts | Workers in all | A coordinator |
| --- | ---: | ---: | ---: | ---: | --- |
| 17.7 Mb (`--scale 0.125`) | 0.769 GB | 2.9 GB | 3.94 GB | 6.3 GB (RSS) | 1.0 to 1.6 GiB |
| 75.5 Mb (`--scale 0.5`) | 3.19 GB | 6.5 GB | 16.3 GB | 21.6 GB | 1.0 to 1.7 GiB |
| Slope, times 3,100 Mb | 130 GB | 190 GB | 660 GB | 820 GB | About 3 GB more, from a difference near the noise |

At 75.5 Mb the caches held 0.78 GB beside the keys, which is heads and sheets. On `full --scale 0.05`, two copies of 290 million variants took 1.76 GB, and 3.97 GB with counts.

With default settings at 17.7 Mb, `interactive --only-hits --rate 60` for 30 s from empty caches, on a busy machine, took 26 + 34 ms of CPU, 102 reads and 2.6 MB a query. The largest site
had 14 reads and 0.75 MB of that. In the runs on separate machines, a query took 10 kB of the quota on 3 coordinators and 19 kB on 12, and 31 to 48 bytes of the audit log.
