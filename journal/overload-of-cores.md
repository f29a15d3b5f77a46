# An overload of the service's cores

## Questions for a separate machine

The development machine is shared, with a load average above 70, so it cannot answer these.

1. Where does the CPU time go at seven times what two cores carry, and what does one refusal cost? One machine with 8 cores answers it: two for the service, and six for the sites and the load driver.
2. Do the benchmark's rows for a killed node and for `power-loss` hold at full size? They are defined on 32 cores, so they need one such machine.
3. Do a coordinator with ten times the testers' users, and a worker under many annotations, stay within their sizing? Those runs need up to 32 cores and 50 GiB, so they use that machine too.
4. Where does an admitted query wait in a surge on 2 and 4 cores, and can another admission keep both 80% of the rate and a p99 of 200 ms? One machine with 8 cores answers it, and also the loads of 1.2, 3 and 10 times a link and a cap. Its speed varied by 30% between runs, so the options are compared at the same time, on one machine with 32 cores.

## Where the CPU time goes

`fedvar bench --scenario surge --service-cores 2 --workers 3` on `full --scale 0.02`, on virtual AMD EPYC machines. The benchmark leaves the sites and the driver free to use the service's cores, so these runs kept them off with `sched_setaffinity`.
A machine's speed varied by a quarter between runs, so the share of the cores that does useful work is estimated from the workers' CPU time.

| `ed4577ef`, 8 cores, one run each | Complete a second | Of the highest | Steal |
| --- | --- | --- | --- |
| 900 offered a second | 630 | | 4 s |
| 2,400 | 569 | 90% | 2 s |
| 7,200 | 498 | 79% | 1 s |
| 7,200, with the sites and the driver on all cores | 447 | 71% | 18 s |
| 24,000 | 128 | 20% | 5 s |

So most of the earlier fall to 30 to 50% was the shared machine. None was partial, and the last busy response came within 1 s of the load's end.
A refusal costs 45 to 60 µs, half of it in the kernel, and a query 2 to 3 ms. At ten times the capacity, refusals therefore take a fifth of the cores. On two other machines, complete answers kept 57 to 72% of the best run: **80% is not reliably met.**

## What was tried

| Option | Outcome |
| --- | --- |
| Refusing before the router, after the token and the idempotency key | Built, and not adopted. A refusal fell from 50 to 44 µs at 8,500 a second, and from 43 to 31 µs at 24,000. At 8,500, two seeds gave 579 and 580 complete answers a second, against 528 and 611 without it. At 24,000 it gave 477 against 374. |
| A least window of 16, 8 or 4 in place of 32 | The p99 of admitted cached queries was 880, 723 and 794 ms, against 912 ms. Complete answers were 417, 465 and 382 a second, against 472. Not adopted. |
| A smaller initial window, which the expected failure of outage-22 needs | Not built. A cold start on 300 sites needs the large one. |

## The other requirements of the limits

One run each. The machines had 32 cores.

| Requirement | Result |
| --- | --- |
| `waiting_lists_crash_loop` with 140 users: restart; resumption | 1,748; 1,755 MiB, of 2,560 |
| 800 polls of one list; 1,000 users' lists; 80 users' watches of regions | 533; 1,354; 2,066 MiB |
| 160 users' watched lists | All had their event after 72 s, in 526 MiB |
| A site whose link carries 85% of the demand | 90.6% complete, and none partial |
| A worker under 20 annotations | [0.4 GiB above the rule](bugs/limits-110-worker-memory-under-annotations.md) |
| `power-loss` on `full` at peak load | None busy or partial, and a p99 under 1 s after 8 s. Steal 138 s. |
| `worker-killed` at 3,600 a second | None busy or partial. The p99 reached 1.2 s, and was 0.2 s after 9 s. Steal 157 s. |
| `leader-killed` at 3,600 a second | None busy or partial after the kill, and a p99 of at most 0.6 s. The cold start had 1,242 busy. Steal 501 s. |
| `worker-killed` at 4,800 a second, with the fixes of limits-109 but the last | **1,272 busy** for one site, 4 to 10 s after the kill, and none partial. Steal 41 s. `ed4577ef` was not run at that rate. |
| `leader-killed` at 4,800 a second | No result within about 4 minutes. At 3,600, its check of the IDs took 165 s. |

The other rows are of `ed4577ef`. Once its caches were warm, `full` carried 8,000 and 10,000 queries a second without a busy response, so 3,600 is below 60% of the highest rate.
