# Faults, overload and distance

These runs are of commit `dfb8ebd` on `full --scale 0.25` (40 sites). Each figure is one run of 45 to 50 s, and a p99 is that of the worst class of
interactive queries. No run had a wrong answer, a lost ID or a read above a cap. Misses are in bold.

## Faulty sites and crash loops

One run each of `fedvar bench` on 32 cores. None had a busy response, a wrong answer or a read above a cap.

| Scenario | Result |
| --- | --- |
| `site-unavailable`, `site-hung` and `site-slow`, on `full --scale 0.25` at peak load | From 5 s after the fault, answers that lack the site have a p99 of 233, 215 and 214 ms. All are complete 5 s after its recovery. |
| `crash-loop`: 200 sites, some with caps of 2 and 4; a worker crashes every 6 s for 100 s | All complete |

## Separate machines

A cluster had 3 coordinators of 4 cores, 12 workers of 3 cores, 4 site hosts of 4 cores and a driver of 8 cores, with TLS. They were virtual machines
whose network uses their own CPU, and whose speeds differ by up to a factor of 2. Runs between regions started with empty data caches; the others followed each other.

Deploy with `benchmarks/distributed.py`, then run `fedvar bench --attach` with `--scenario peak`, `flood`, `flood-of-five` or `overload --rate 3000`.
The faults were applied to the machines.

| At peak load | Target | Result |
| --- | --- | --- |
| A worker is cut from a host of 10 sites | all complete; p99 1 s | all complete; 487 ms |
| A coordinator is cut from all workers | the same | all complete; 321 ms |
| 3 of 12 workers lose power | all complete | all complete; p99 344 ms |
| Every node loses power, and restarts after 1 s | normal 20 s after the restart | normal 10 s after the loss; no partial answer, and 2,250 busy responses until then |
| 9,000 queries/s for 15 s, three times the highest rate | no election or partial answer; 2,400/s complete; normal within 5 s | none; 2,800/s; 4 s |
| One user floods, three runs | others: none busy or partial; p99 500 ms; scans 60 s | none; **1,705, 913 and 2,186 ms**; 1 s |
| Five users flood, three runs | the same | none; **616**, 458 and **925 ms**; 0.6 s |
| Three regions, two runs | p99 700 ms | all complete; **893 and 948 ms** |
| The same with 1% loss in each direction | p99 1.2 s | all complete; 1,098 ms |

- "Normal" means that every query is complete, with a p99 under 1 s in each second.
- **Overload.** Of the 146,765 queries, 82,384 (56%) were finally refused, because their next turn was beyond the client's retry timeout of 20 s. The highest rate is
  approximate: in runs of 20 s, 3,000 queries/s had 2% busy responses in the first 6 s and then a p99 of 290 to 550 ms in each second, and 4,000 had over 1.6 s.
- **Floods.** In most seconds, the others' p99 was 200 to 330 ms. The flood's first second had 0.7 to 3.4 s, and the driver, which sends both loads, fell 0.3 to 0.9 s
  behind its schedule. Two runs with one user also had 5 s in succession at 0.8 to 2 s. Neither cause is isolated. In the first two runs, the flood got 550 to 620 answers a second.
- **A heavy user on an idle service** is [paced](../../crates/fedvar-query/README.md#shares) once a light user is present. On a shared machine, a script with 64 connections to one coordinator got
  2,800 cached answers a second alone. Beside a light user, it got 242 in its first second and about 2,000 from the ninth, with no busy response (`bf80dc8`).
- **Regions** were 30, 55 and 80 ms apart, with the driver in the central one and the sites at 40 to 150 ms. Over all interactive queries, the first second had a p99 of 1.2 s, and
  each from the fifth 490 to 750 ms. The network's packets hold 60,000 bytes, so a TCP window opens in fewer round trips than with 1,500.

## One machine

`fedvar bench --workers 4 --start-delay-s 12 --scenario NAME` ran once on each of two virtual machines of 8 cores. The target for the p99 of all interactive queries in the
10 s after the fault is 600 ms.

| Scenario | p99 after the fault |
| --- | --- |
| `worker-killed` | 185 and 288 ms |
| `worker-paused` | 405 and 399 ms |
| `leader-killed` | 455 and 504 ms |
| `leader-paused` | 458 and 490 ms |
| `leader-isolated` | 440 and 469 ms |

In the leader's scenarios, the driver sends a query to another coordinator too after 300 ms. The command line and Python [take longer](../../docs/internals/overload.md#failures) to leave a paused one.
Those runs had 174 to 742 busy responses in their first 5 s, when the cold start saturated the 8 cores.
