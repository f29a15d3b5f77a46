# Distance

## Problem

Three regions are 30, 55 and 80 ms apart, the sites 40 to 150 ms away, and the driver is in the central region. At `a78ae17` the worst p99 was 2,075 ms from empty caches.
Each figure is one run of 25-36 s on separate machines, which were different ones in the three deployments. The local kernel has no `netem`, so the single mechanisms have tests in simulated time.

## Round trips

The slowest query goes from the driver to the farthest coordinator (55 ms), to a reader (up to 80), to the farthest site (150, plus the slowest of ten or more reads), to a second
holder (55), to the leader (55) and to its nearest follower (30). That is 425 ms before any site latency, and the p99 of one read adds 150.

| Waste | Evidence | Change |
| --- | --- | --- |
| openraft's default sends one append at a time, so an entry waits for half a round trip more. | A commit at the leader took 90 ms with a round trip of 55. | Appends overlap after 10 ms. The follower restores their order. |
| The leader was in an outer region. | Commits took 149, 175 and 90 ms at the three coordinators. | The central voter leads. With the row above: 47, 82 and 105 ms. |
| An untried holder ranked as near, and kept its segment. | The central node stored a result in 108 ms, of which the commit took 47. | Holders are ranked by the ledger's pings. |
| A read on a new connection takes three round trips, and only two handshakes ran at a time. | The first seconds' slow queries named the farthest sites. | Spare connections; the limit on handshakes grows with their duration. |
| Small reads took the connections whose windows had grown. | A site's socket was limited by the receive window for 23% of its busy time. | Large and small reads use different connections. |
| A hedge waited for 1.5 times the median, which includes the round trip. | From the code | It waits for 25 ms or an eighth more than the median. |
| An uncached region went to the reader of its run, wherever that was. | From the code | It goes to the nearest reader. A variant stays with its keys. |

| Code | Median | Each second's p99, from the tenth | Worst p99 |
| --- | --- | --- | --- |
| `a78ae17` | 322 ms | 640-890 ms | 2,075 ms |
| All changes but the holders | 249 ms | 557-764 ms | 1,840 ms |
| + holders; the reference is opened before the first query; one site host was very slow | 224 ms | 561-813 ms | 2,745 ms |
| + fewer and smaller reads for a region | 239 ms | 536-684 ms | 895 ms |
| + a default `tcp_rmem` of 4 MiB at the nodes | | 533-755 ms | 821 ms |

We first blamed the ramp-up of permits for the first second, in which nothing at all completed. But each coordinator was hashing the reference for its first query.
The changes at the sites were not measured one by one.

## Left

- The first two seconds still set the worst p99. They have 200 scans, empty caches, unused TCP windows and the clients' own handshakes.
- `SO_RCVBUF` was not set. It turns off autotuning and is cut to `rmem_max`, so on a kernel with a low one it would slow every distant read.
- If the second holder is the leader, one call could store a batch and propose it, which saves 30-55 ms. It changes the order on which durability rests, and was not built.

On the final code, `dfb8ebd`, two runs of 45 s gave 893 and 948 ms, and one with 1% loss 1,098 ms.
