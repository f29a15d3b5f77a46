# Floods: pacing heavy users

## Problem

While one user sent 4,000 uncached queries a second and 300 scans every 15 s, the others' worst p99 was 1,544 ms (`a78ae17`, separate machines). The
timeline showed two causes. The first second had a median of 1,033 ms, because the user's limit began at 16,384 and fell only after the harm. After that,
each second's p99 stayed at 400-780 ms: the limit ended at 16 queries for each user and coordinator, and its signal, the wait for a thread, missed the queue of commits.

## Options

| Option | Verdict |
| --- | --- |
| A lower fixed limit for each user | Not built. It refuses a burst of 200 on an idle service, and five users still get five times as much. |
| Replicating each user's usage | Not built. Commits and workers are shared, so every coordinator already sees the same delay. |
| A shared limit on running queries | Not built. Its right size depends on distance, and a hung site or a long scan holds it. |
| **A shared rate of starts, which begins low** | Built. Two FIFO mutexes, the user's and then the common one, give the rotation without a queue of our own. |

## Steps

One run each. "Pinned" is as in `overload.md`; there, the cold first second is among the worst.

| Step | Where | Others' worst p99 | The flood's partial answers |
| --- | --- | --- | --- |
| Before, five users | Pinned | 2,704 ms | 633 |
| A rate that grows by 4% every 100 ms | Pinned | 1,022 ms | **1,383** |
| + it falls while paced queries are slow; it grows by 2% | Separate | 499 ms | 0 |
| + thresholds of 20 and 400 ms, not 30 and 500; one user | Separate | 314 ms | 0 |

The second row failed because paced tasks run at a low priority at the workers. They delayed nobody, so the rate rose until they starved.

Three rules came from reading, not from a run. Scans have their own queue, or a user's variant would wait for everybody's scans. A user without a backlog keeps
the interactive class. A delay of 20-60 ms does not lower the rate below its initial value, because a small machine can have that delay at normal load.

## The price

One script sent a cached query over 64 connections to one coordinator of a shared machine. Alone it got 2,800 answers a second. Beside a user with one query a second,
it got 242 in the first second, 658 in the second, and about 2,000 from the ninth, with no 429.

## The final runs missed

Those two passes did not repeat. On `dfb8ebd` and two other sets of machines, six runs of 45 s gave 1,705, 913 and 2,186 ms for one user, and 616, 458 and 925 ms for five.
We had stopped tuning after one passing run of 32 s each. The code was frozen by then, so the following are guesses:

| Pattern | Evidence | Guess, and what to try |
| --- | --- | --- |
| The flood's first 1-4 s | The driver lagged by 274-911 ms, against 31 and 121 ms in the passing runs. The two longest lags had the two slowest first seconds. | Every waiting query holds a connection, so a flood opens about 800 at each coordinator at once, and the other users share the driver's pool. Let fewer queries wait, and give the floods their own driver threads. |
| 5 s in succession, in two runs with one user | The median stayed under 100 ms, and no machine was above 81% CPU in the first run, in which a site was reported as congested. | The rate grew until one site's reads or one host's link were full. The pacer watches the median dataset, which ignores that. Let a congested site lower the rate. |

## With the window

`fedvar bench --scenario flood --duration-s 30` on `full --scale 0.05`, one run on a busy machine: the others got no busy or partial answer, and their p99 was 307 ms. That of their worst class was **558 ms**:
932 ms in the first 10 s of the flood, nearly all from its first 2 s, and 257 ms afterwards.
