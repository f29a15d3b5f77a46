# What the fixes of 0.3 cost together

[Performance](../docs/performance.md) has the alternating runs of `4ad21c7` and `76b4f18`, on seeds 7401 to 7403. Each commit gave 146,616
complete answers, and none that was partial, busy, failed or wrong. The median p99 rose by 3%, from 197 to 203 ms, with overlapping ranges. The p50 of
interactive queries rose from 10 to 13 ms, that of count scans by 21%, the workers' CPU time by 14%, the coordinators' by 20%, and a coordinator's
memory by 12%. The startup doubled.

No cause was isolated. For the startup and the workers, the likeliest are that registration now compares every REF base and counts every record's
columns, and that decoding looks for calls with DP 0. The rises in the interactive p50 and in the coordinators' CPU time are new since `05d976f`,
where they were 0% and 3%.

## Earlier measurements

At `05d976f`, on seeds 7301 to 7303, the p99 had risen by 4% and the workers' CPU time by 19%, and the startup had doubled:

| Measure | 0.2 (`4ad21c7`) | 0.3 (`05d976f`) |
| --- | --- | --- |
| p99 of the slowest class | 195; 194; 191 ms | 201; 207; 200 ms |
| p50 of interactive queries | 10 ms | 10 ms |
| Slowest scan | 16.2; 17.7; 16.1 s | 16.5; 17.3; 16.0 s |
| p50 of count scans | 5.9 s | 7.4 s |
| Reads | 670,000 (74 GB) | 673,000 (74 GB) |
| CPU time of the workers; of the coordinators | 1,167; 300 s | 1,386; 308 s |
| Maximum memory of a worker; of a coordinator | 748; 372 MiB | 744; 419 MiB |
| Startup of the benchmark, with the registration of all files | 19.8 s | 41.6 s |

The table before that compared 0.1 with 0.2, on another machine of the same kind:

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
