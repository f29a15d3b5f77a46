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
| Refusing before the router, after the token and the idempotency key | Not adopted at first, and [adopted later](#comparisons-at-the-same-time). A refusal fell from 50 to 44 µs at 8,500 a second, and from 43 to 31 µs at 24,000. At 8,500, two seeds gave 579 and 580 complete answers a second, against 528 and 611 without it. At 24,000 it gave 477 against 374. |
| A least window of 16, 8 or 4 in place of 32 | The p99 of admitted cached queries was 880, 723 and 794 ms, against 912 ms. Complete answers were 417, 465 and 382 a second, against 472. Not adopted. |
| A smaller initial window, which the expected failure of outage-22 needs | Not built. A cold start on 300 sites needs the large one. |

## Comparisons at the same time

One run after another could not show a gain of 10%: the same load gave 229 to 379 complete answers a second on one machine. So four clusters ran at once on 32 virtual AMD EPYC cores, each with two cores for the service
and six for its sites and driver, and they changed cores in each round. The build was `46fbab78` with switches, the load `--scenario surge --rate 250 --duration-s 36`, and each round had its own seed.

| Round | Steal of 32 cores | 750 offered a second | 6,000 | 6,000 with the early refusal | Its share of the first |
| --- | --- | --- | --- | --- | --- |
| 1 | 14 s | 584 | 470 | 515 | 88% |
| 2 | 17 s | 556 | 402 | 514 | 92% |
| 3 | 10 s | 611 | 402 | 471 | 77% |
| 4 | 28 s | 610 | 452 | 457 | 75% |
| 5 | 12 s | 513 | 486 | 488 | 95% |
| 6 | 86 s | 490 | 373 | 412 | 84% |
| 7 | 43 s | 512 | 366 | 443 | 87% |
| 8 | 64 s | 542 | 340 | 356 | 66% |
| 9 | 13 s | 668 | 493 | 545 | 82% |
| Mean | | 565 | 420, or 74% | 467 | **83%** |

The early refusal was ahead in all nine rounds, by 11% on average, so it is adopted. **The mean meets 80% at 10.6 times the capacity, and three of nine rounds do not.** At 1,750 a second, rounds 6 to 9 kept 98%.
No answer was partial, and no query that was sent more than 1 s after the load's end was refused. Only the engine's part of the early refusal has a test; the HTTP part ran in these benchmarks.

It costs a second path to a 429, for submissions of at most 4 KiB with a stored token. In an overload, such a request gets 429 even if its body is invalid.

### Where an admitted query waits

A timer for each phase, on 8 cores at 2,100 offered a second. That build had no link-time optimization, and carried 310 a second.

| Mean in ms | Window | Probes | Audit record | Tasks | Commit |
| --- | --- | --- | --- | --- | --- |
| A cached `exists` | 20 | 81 | 1 | 2 | 191 |
| Its slowest 3% | 27 | 509 | 6 | 13 | 430 |
| A region's count that reads | 23 | 0 | 210 | 421 | 183 |

The wait is in no queue of admission. A commit passes two synced appends in turn, and each step waits for a thread. Three windows of at least 32 keep those waits at 8 to 16 ms.
The earlier smaller least windows probably changed nothing because the target of 8 ms kept the window above them.

| Option | Outcome |
| --- | --- |
| A target of 2 ms, and a least and initial window of 8 | The p99 of cached queries fell from 1,230 and 1,454 ms to 336 ms, at the same rate, in that slow build. |
| 1 ms, a least window of 4 and an initial one of 8 | 184, 272 and 291 ms at three loads. Not adopted: other processes cause 1 ms too, and a window of 4 would then keep a small machine overloaded after the surge. |
| While queries wait, a target that falls with the window, down to the completion rate times the usual latency, as in TCP Vegas | In rounds 1 to 5, with the early refusal: the median fell from about 210 to 27 to 103 ms, and the p99 from about 750 to 410 to 580 ms. Complete answers fell from 489 to 403 a second. Not adopted: it misses both targets. |

So on two shared cores, a p99 of 200 ms and 80% of the rate exclude each other in every design that was tried. A commit with fewer steps would be next.

## A link and a cap

Variant counts of one site with `cache_ttl_s` 0, from 1,000 users at three coordinators, for 30 s at each rate and then 15 s at half of the capacity. `843ab3d1`, on 8 cores. The links ran together with a third cluster, with 50 s of steal; the cap ran alone, with 26 s.

| Complete a second, at this times the capacity | 0.8 | 1 | 1.2 | 3 | 10 | Last busy response after the load |
| --- | --- | --- | --- | --- | --- | --- |
| A shared link of 50 Mbit/s | 70 | 81 | 80 | 81 | 84 | 1.3 s |
| A first-in, first-out one | 70 | 84 | 84 | 84 | 87 | 0.5 s |
| A cap of 12, at 100 ms a read | 44 | 54 | 55 | 53 | 53 | 3.5 s |
| That cap in the third cluster, with 7% more load | 45 | 45 | 43 | 49 | 44 | 5.5 s |
| The shared link at `6698950e`, on 4 cores with 85 s of steal | | 80 | 82 | 78 | 88 | 0.1 s |
| The cap at `6698950e`, on 4 cores with 12 s of steal | | 45 | 46 | 41 | 41 | 4.5 s |

None was partial. From 3 times on, the median busy response took 44 ms; 1% took about 4 s, which is the wait before a site counts as overloaded. Each row keeps at least 87% of its own highest rate.
**The same cap carried about 55 a second in one cluster, and 45 in two others.** That was not isolated; a guess is that the file's few ranges fall unevenly on the readers, whose permits are fixed.
The load afterwards was up to 70% of the lower rate. Once 3 queries were refused after more than 5 s, and the p99 from 5 s on was still 0.7 to 3.3 s at the cap.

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
