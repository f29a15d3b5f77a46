# Seeded simulation

## Problem

Real processes get about a hundred faults in half an hour, and a failure does not repeat. The restart rule depends on
combinations of several faults, so it needs many more schedules, and each must replay.

## Decisions

| Question | Chosen | Why not the alternative |
| --- | --- | --- |
| Randomness | The executable replaces `getrandom`, and each seed has its own process. | Passing a generator everywhere does not reach Tokio's `select!` without `tokio_unstable`, nor hash map keys, and openraft's seeded runtime would have to be in the production types. Tokio also mixes in a global counter, hence the process. Replays matched from the first run. |
| Partitions | turmoil's `hold` and `release`. | Its `partition` drops segments, and its TCP never retransmits, so a healed connection would hang. Holding also delivers old requests late. |
| Disk | An in-memory store behind the ledger's `Disk` trait, which keeps a random prefix of the unsynced batches. | fjall uses threads and files. |
| Workers | A model, which delays, repeats and fails results. A dataset's sample count reveals its generation. | The decoder uses threads, and has its own property tests. |

turmoil cannot pause a process. Held links and slow disks stand in for it, but timers keep running.

## Results of the `queries` scenario

| Run | Result |
| --- | --- |
| Seeds 0 to 399 | 1 failure: no leader was ever elected again ([the restart rule](restart-rule.md)) |
| Seeds 0 to 999, after that fix | 1 failure: a query ended as `failed` because a chunk write got a storage error from one voter. No promise was broken, but a retry would have succeeded, so only a lack of disk space now fails the query. |
| Seeds 0 to 999, after that fix | All passed |

The last run had 179,617 acknowledged queries: 173,042 complete, 1,398 partial and 4,177 failed, which the check allows only for a
cancellation or a full disk. It compared 122 million rows, through 6,634 power losses of one coordinator and 1,343 of all, 2,356 older and 1,495 emptied disks,
1,274 full and 1,352 slow disks, 9,325 partitions, 2,662 worker crashes and 785 membership changes. A seed takes about 4 CPU-seconds.

A seed replays only on the same code, because any change shifts the schedule.

## Can it fail?

| Defect | Seeds that failed |
| --- | --- |
| The log bound of the restart rule removed by hand | 10 of 100 |
| `--defect ignore-sync` | 8 of 12 |

The first version of `ignore-sync` rolled single disks back by a few seconds, and four seeds did not detect it: the restart rule repairs
exactly that. The first model also had only short alleles. Its largest results were probably small enough to be stored inline, so
long insertions were added and the report now counts the stored chunks.

The simulation did not find the wrong 404 after a truncated journal or the collapse at 880,000 queries. Both were below the `Disk` trait.
