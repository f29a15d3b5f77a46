# Recovering from an overload

## Problem

At 12,000 queries/s for 15 s, `fe0a950` completed 1,012 a second and did not recover. Nobody knew whether the service or the driver was at fault.

Every figure here is one run on `full --scale 0.25` with TLS. "Separate" is the cluster of `docs/performance/faults.md`, whose machines were
different ones in each deployment. "Pinned" is one shared machine with the coordinators on 4 cores, the workers on 4 and the sites and the driver
on others, at 4,500 queries/s. Other work on that machine changed its capacity by a factor of two or more, so its goodputs cannot be compared.

## Four causes

| Cause | Evidence |
| --- | --- |
| **The service refused nothing.** Admission watched the wait for a Tokio thread, but the queues were in the kernel, the links and the commit. | Separate, `a78ae17`: none of 192,152 queries was finally refused. The driver's 2,000 slots stayed full, 3,252 a second completed, and the rest waited in the driver for up to 46 s. In a flood, a result took 161-167 ms to store. |
| **Retries outlast the overload.** It leaves a backlog of 30 s of capacity, and each client retries for 20 s. With a constant `Retry-After`, no server can be normal after 5 s. | Pinned, `a78ae17`: queries that were sent 15 s after the end still had a median of 2 s. |
| **Handshakes.** A request that finds no idle connection opens one. Handshakes slow the answers, so fewer connections are idle. | Separate: 6,000 connections at each coordinator 3 s after the start, at over 90% CPU and 1,200-1,700 answers a second. |
| **A driver without a bound then collapses.** It reaches its 20,000 descriptors. | The same run: the driver lagged by 75 s and about 100 a second completed, while the service's queue delay was 5 ms. |

Wrong guesses: work for abandoned requests (a closed connection drops its handler), and the driver's failover after 300 ms (this scenario does not use it).

## Steps

| Step | Where | Result |
| --- | --- | --- |
| Before | Pinned | Not normal 20 s after the end; no partial answer |
| The standing delay of commits as a signal, and a `Retry-After` that assigns turns | Pinned | Normal after 4 s; **39 partial answers** |
| + a least limit of 32, not 256; an unbounded driver | Separate, 12,000/s | The collapse above |
| + 6,000 slots in the driver; a threshold of 200 ms, not 300 | Separate, 12,000/s | 2,364 a second; **normal after 9 s; 307 partial answers**, at a site host that was half busy at normal load |
| + a decision every 50 ms, not 250; no barrier for a refusal; a congested site gets 3 s of its throughput | Pinned | Normal after 4 s; no partial answer. The queue delay fell to 9-16 ms in some seconds of the overload. |
| + the limit doubles in 160 ms while there is no queue | Pinned | Normal after 1 s; no partial answer |
| The same | Separate, 9,000/s | 4,332 a second; normal after 1 s; no partial answer |

The changes within one row were not measured separately.

- **The signal** is the least duration of a commit in the last 100-200 ms, minus the least in the last 1-2 minutes. A commit passes the threads, links and
  disks of a majority. A minimum ignores an election, and the base removes distance. The latency of whole queries was rejected: it depends on their kind and on slow sites.
- **The least limit.** With 256 at each of three coordinators, 8 cores had a queue delay of 1.3 s, and some queries timed out. But a plain limit of 32 refused 293 queries of a
  cold start at peak load on a starved machine. It also let five flooding users lower the limit for everybody. It now goes below 256 only after a user with few queries was refused.
- **Turns.** Each refusal takes the next free turn at 40% of the throughput. Serving first attempts before retries would complete more queries, but needs a header from every
  client, and keeps the service at full load, where latency is not normal. The price of turns is that a client whose turn is beyond its retry timeout gives up at once: 42% of the
  queries of the last row. The clients of 0.1 do the same.
- **Slowing `accept`** during a storm of handshakes was not built. Clients would get a connect timeout in place of a 429, and so would `/readyz`.

## The driver

It ignored `Retry-After`, which the command line obeys; now it does too. It has one slot for each user and coordinator, three times as many as before, and the wait for one counts as latency.

## The final run

`dfb8ebd` on slower machines, at 9,000/s: 2,800 a second completed, none was partial, 56% were finally refused, and the service was normal after 4 s.
