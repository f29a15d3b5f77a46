# Keeping cores for interactive work

Scans can use every core for tens of seconds, and a shard job runs for 20 ms or more without a break. Workers share the
machine with coordinators, whose threads need a core within a millisecond too.

| Option | Verdict |
| --- | --- |
| One pool with a priority queue | The baseline. An interactive job waits for a running scan job, and nothing protects the socket threads or other processes. |
| Threads that scans may not use | Idle while there is no interactive work, and still no help to other processes. Not built. |
| **Threads for each class, with nice values 0, 3 and 10** | Chosen. The kernel preempts, across processes, and no core idles. |
| The same with `SCHED_IDLE` for scans | `worker.scan_niceness=20`. Registration is in the scan class, and would nearly stop on a host that other programs keep busy. |
| A second async runtime of low priority for scan calls | Built later at normal priority, because its site connections are reused by interactive reads (`scale-out.md`). |

`worker.reserves_decode_threads=false` gives one pool without priorities.

One wave of 200 scans and 200 queries/s for 8 s from empty caches, quarter-scale `peak` data. The variants alternated, on a
shared machine at a load of about 50 on 32 cores, so only their ratio means anything.

| Threads | p99 of the queries that needed a site read, ms | Slowest scan, s |
| --- | --- | --- |
| One pool | 4,967 and 2,595 | 10.2 and 7.6 |
| **One set for each class** | 1,156 and 909 | 7.4 and 7.0 |

Scans lose nothing. `scale-out.md` has runs with `SCHED_IDLE`.

## Memory

Each class has its own budgets for bytes in flight and for jobs in progress. A plain semaphore would let one site that hangs
take a whole budget, and a fixed share for each site would waste most of it when one wide file is read. A site may instead
hold as much as remains free: half if it is alone, a third each for two, and never all.

On an idle machine, at 6,000 queries/s, a worker with a 38 MiB cache peaked at 992 MiB.

## `SCHED_IDLE` by default

The first second of a cold wave still set the p99 of short runs. A core that runs a thread at nice value 10 is not idle to the kernel, so a waking thread is not moved there and can
queue behind another normal thread; a core that runs only `SCHED_IDLE` threads counts as idle. The p99 of the first second, two seeds, one run each:

| `worker.scan_niceness` | ms |
| --- | --- |
| 10 | 268; 708 |
| 19 | 271; 522 |
| **20** | 273; 352 |

The objection was starvation. Now the first thread of each class stays at 10, so scans and registration advance on any host. Priorities apply within a control group, so under
the systemd units other programs do not starve the rest either. Raising a starved thread again was not an option, because an unprivileged process cannot leave `SCHED_IDLE`.

The scans' network threads now run at nice value 10. That was unsafe while an interactive read could reuse a connection that was registered with their runtime, and wait for its
readiness events. Separate pools of connections would have needed new reasoning about the cap. A socket instead registers again with the runtime that polls it, for two system calls.
