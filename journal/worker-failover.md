# Moving tasks away from a dead, paused or slow worker

## Problem

Almost every query has tasks at every worker, so one worker that stops answering stalls all queries. A killed worker
resets its connections, and its tasks are sent to the next reader at once. A paused or cut-off worker sends nothing, and
its tasks moved only when its lease ended. The target is a p99 of 2 s over the 10 s after the fault.

## Options

- **Pings** (`query.avoid_silent_workers`). Each coordinator pings each worker every 100 ms. After 300 ms of silence its
  open tasks also go to the next reader, and new tasks avoid it. Scans wait five times longer.
- **Hedged tasks** (`query.hedge_tasks`). An interactive task that is older than 400 ms, and than four times the site's
  mean, also goes to a second reader. Each task that reads the site earns 1/32 of a hedge, and a hedge that wins is refunded.
  A slow worker is thus bypassed indefinitely, and a site that is slow for all readers gets at most 3% more tasks.

`fedvar bench --scenario worker-paused --scan-count 0 --rate 200 --duration-s 44 --cache-mib 16` on the `demo`
federation, 4 workers, all variants at the same time on a shared machine, seed 1:

| Variant | p99 over the 10 s after the pause |
| --- | --- |
| Neither | 3,084 ms |
| Pings alone | 639 ms |
| Hedges alone | 671 ms |
| Both | 496 ms |
| Both, worker killed instead | 401 ms |

Both stay on. Pings cover scans and cost no budget. Hedges cover a worker that answers pings and is slow.

## What failed: a fixed timeout on a starved machine

Seeds 2 and 3 ran while other work raised the load average to 200 on 32 cores, so every process stalled for hundreds of
milliseconds at a time.

| Variant | Complete, of about 8,700 (seeds 2; 3) | Site reads |
| --- | --- | --- |
| Neither | 8,702; 8,755 | 28,000; 28,000 |
| Pings alone | 5,486; 4,604 | 91,000; 93,000 |
| Hedges alone | 8,704; 6,493 | 33,000; 48,000 |
| Both | 5,933; 4,452 | 123,000; 74,000 |

The features turned a slow cluster into a collapsed one. Each false suspicion moved tasks to a reader that had not cached
them, which read and decoded more, evicted its own hot data, and answered pings later still. No answer was wrong; the rest
were 429 or partial. The guess that moving a small task costs little holds for one worker, and not for all at once.

The timeout is now four times the median, over all workers, of each one's recent peak ping latency, and at least 300 ms.
The least hedge delay follows it. One paused worker does not move the median, whereas starvation does.

The comparison was repeated with the three variants side by side, at load averages of 187 (seed 2) and 168 (seed 3):

| Variant | Complete (seeds 2; 3) | Site reads | p99 after the pause, seed 3 |
| --- | --- | --- | --- |
| Neither | 4,143; 8,567 | 43,000; 30,000 | 4,160 ms |
| Both, fixed timeout | 1,522; 7,241 | 41,000; 106,000 | 960 ms |
| Both, adaptive timeout | 2,931; 8,489 | 37,000; 31,000 | 690 ms |

With seed 2 no variant got enough CPU for the load, and doing nothing was still the best. The idle figures in the first
table are from the fixed timeout; on a responsive cluster the adaptive one has the same 300 ms.

## The cost of checking

Each waiting query first checked its calls every 50 ms. In a profile of an overloaded coordinator, `check_attempts` and its
iterator alone were 13% of the CPU, and with the wake-ups of the enclosing futures about a third: the longer queries waited, the
more CPU waiting took. Checks now run every 200 ms, and earlier only when a retry is due.

## The successor of a lost reader

On a machine of 8 cores, the p99 of the 10 s after a worker's pause was 1,072 and 1,050 ms. The slow seconds were the second and the third, not the
first: after 2 s the sites get new readers, which had a third of the tasks at once, while they loaded heads and keys. A successor now gets tasks only after
5 s, unless the other readers fail. With everything on 6 cores and no scans, three alternating runs gave 378 ms with that rule, 1,636 ms without, and 374 ms with it.
Why a killed worker did not show the same (288 and 300 ms) is not known.

The rule applies only where a reader was being avoided.
