# What the fixes of 0.3 cost together

[Performance](../docs/performance.md#peak-load) has the alternating runs of `4ad21c7` and `05d976f`, on seeds 7301 to 7303. The p99 rose by 4%, the
workers' CPU time by 19%, and the startup doubled. No cause was isolated. The likeliest are that registration now compares every REF base and counts
every record's columns, and that decoding looks for calls with DP 0.

The table that this replaced compared 0.1 with 0.2, on another machine of the same kind:

| Measure | 0.1 (`8b0b9a7`) | 0.2 (`dfb8ebd`) |
| --- | --- | --- |
| p99 of the slowest class | 214; 206; 206 ms | 222; 224; 202 ms |
| p50 of interactive queries | 14 ms | 18 ms |
| Slowest scan | 19.3; 18.2; 17.2 s | 21.8; 17.0; 16.8 s |
| p50 of count scans | 6.0 s | 7.0 s |
| Reads | 627,000 (71 GB) | 674,000 (73 GB) |
| CPU time of the workers; of the coordinators | 1,101; 363 s | 1,147; 440 s |
| Maximum memory of a worker; of a coordinator | 638; 505 MiB | 729; 396 MiB |
| Startup of the benchmark | 6.1 s | 18.9 s |

Registration in 0.2 reads each file without a summary whole, which lengthens the startup. The additional reads and CPU time are only
[partly explained](read-cost.md#peak-against-version-01).
