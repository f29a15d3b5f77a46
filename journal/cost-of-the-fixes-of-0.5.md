# What the fixes of 0.5 cost together

`44879dd5` (0.4) and `33ed72d2`, which has the fixes and no work on speed, alternated on 32 idle cores with seeds 8200 to 8202. Every answer was complete and right.

| Scenario | Measure | 0.4 | With the fixes |
| --- | --- | --- | --- |
| `full` at peak load, 40 s | p99 | 163; 157; 150 ms | 158; 157; 1,122 ms |
| | The same after 10 s | 162; 164; 150 ms | 154; 157; 160 ms |
| | Service CPU for a query | 6.3; 6.7; 6.2 ms | 6.2; 6.8; 6.7 ms |
| | Slowest scan | 385; 398; 394 ms | 486; 705; 449 ms |
| `peak --scale 0.25`, 20 s | p99 | 266; 495; 514 ms | 281; 288; 431 ms |
| | Service CPU for a query | 38.8; 42.2; 42.2 ms | 38.9; 42.5; 41.9 ms |

Reads and bytes are equal. One run stalled for about a second within its first 10 s, for queries without a read too. Its logs were not kept, and its cause is unknown.

After the work on 300 sites, `c39cf0d1` alternated with 0.4 on `full` with seeds 8300 to 8302; [a table](measurements/first-builds-of-0.5.md#40-sites) has the figures. It reads under half of the bytes. Its p99 was 2 to 3 ms higher in each pair,
and the coordinators took 71, 64 and 68 s of CPU against 55, 62 and 63. The host withheld 9.7 s in its first run. Neither rise was examined.
