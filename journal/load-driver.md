# A load driver for 50,000 queries/s

## Problem

The driver of 0.3 stored its whole schedule and every response, and sent through `reqwest` on runtimes that were fed by one
scheduling thread. It took 0.23 ms of CPU a query and 6.2 GiB for 20 s at 10,000 queries/s, so 50,000/s would have needed 12 cores
and 46 GiB.

## Decisions

| Part | Options | Choice |
| --- | --- | --- |
| Schedule | A stored list; a generator whose state is kept for the checks; **a query that is a function of (seed, stream, index)** | The checks rebuild each query from its arrival, in any order. |
| HTTP | `reqwest`; a hand-written client; **`hyper` connections in a pool of one thread** | No URL parsing and no wakeup of another thread, and still a library's parser. |
| Answers | Check during the run; keep digests and read every ID again; **compress to a temporary file** | A check takes 1 ms and more, which would compete with the service. Reading 1.5 million IDs again takes longer than the run. Documents above 32 KiB keep only a digest, and are all read again. |
| Percentiles | Sorted lists; **HDR histograms with a count of infinite latencies** | Their size does not depend on the rate. |

Each stream has its own threads and connections. In 0.3 a flood delayed the other users' sends by 0.3 to 0.9 s, which was counted as
the service's latency.

Against nginx with a fixed document of 3.6 kB, 50,000 queries/s took 0.095 ms each, on a machine with a load average above 200, where the
driver lagged by 0.6 s and opened all of its connections.

## Faults

A scenario had one fault, chosen in a `match`. A fault is now an action, a target and three times (`kill:leader,at=10,for=2,every=6`),
and the scenarios are a table of those. The phases of the report follow from the same times.

`site-killed` now closes the site's listener instead of killing its process. A restarted process would lose its count of reads above
the cap, and the workers see the same refused connections.

## A wrong guess

Every run took 30 to 50 s to start, which we put down to registration. It was the 2,005 tokens: changes of the catalog are serial, at
about 20 ms each. Under load the queue exceeded its timeout of 30 s, and failed six tests. A run now has no more users than queries.
