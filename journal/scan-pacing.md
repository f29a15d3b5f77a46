# Spreading a wave of scans

## Problem

On `consortium` at 400 queries/s, each wave of 200 scans raised the p99 of a second from about 0.7 s to 1.2 to 2.5 s, and the first wave took the cores of the cold start.
A scan's reads and decoding yield at the workers. Its planning, calls and merge do not, nor does the sites' work. And a scan's read holds the only permit of a small site while its thread waits for a core.

## Options

| Option | Outcome |
| --- | --- |
| A window of running scans | Not built. A slow site fills it, and its right size depends on the scans' latency. |
| The rate of heavy users | Not built. It rises until a queue appears, which is the delay to avoid, and it would refuse light users' scans. |
| **A rate of starts that meets a deadline** | Built. Scans need only end within 30 s, so the least disturbance is an even rate that starts the last one after 20 s. |

The rate is 16 times as high without interactive queries, and an eighth while those queue. Only scans of 256 datasets or more are paced: those of `peak` share their reads if they start together, and those of `full` take 0.5 s.
The rate is a constant and not a measure of idle cores, because no node knows those of the others.

## Result

At full size and 400 queries/s, one run each, on different machines. The second also has the new summary sections and the [hedges](hedging.md#the-base-latency-05), so the share of pacing is not isolated.

| Build | Worst p99 of a second in the wave at second 30 | Slowest scan |
| --- | --- | --- |
| `33ed72d2` | 2,478 ms | 20 s |
| `1debbe57` | 628 ms | 24 s |

Cost: beside interactive queries, a scan of a wave waits up to 20 s also on a cluster with idle cores. In an overload it waits up to half of its timeout.
