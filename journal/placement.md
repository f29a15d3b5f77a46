# Which reader gets a task

## Problem

A site has several readers, which divide its cap. Placement decides how many permits and threads one query can use, how often
each index and each hot window is cached, and how many calls a query makes. All data caches together hold 1% of the source
bytes, which is 161 MB for `peak`.

## By window or by site

| Option | Tuning | Indexes cached | Permits for one scan |
| --- | --- | --- | --- |
| Runs of windows over a group of 3 readers | default | 3 times | all |
| One reader of the group takes the whole site | `query.placement=site` | once | a third |
| The group is one reader | `storage.readers_per_site=1` | once | all, but its loss stops the site for a quarantine |
| Every worker reads every site | `storage.readers_per_site=WORKERS` | at every worker | all |

Rendezvous hashing is on (dataset version, contig, run), the same for every class and coordinator, so a window is cached once
and concurrent scans meet at the same reader.

| Measurement | By window | By site | Every worker |
| --- | --- | --- | --- |
| 50 scans of the largest contig, `peak` at scale 0.25, 4 workers, one run on a shared machine | 751 ms | 1,264 ms | 850 ms |
| `interactive` (2,000 queries/s) on `peak`, idle machine, one run: bytes read | 27 GB | 30 GB, and 872 partial answers | not run |

Placement by site was expected to win on interactive load, because a parsed index then took about 1 MB a site at every reader,
120 of the 161 MB. It lost, probably because one reader's third of the permits cannot fill the link of a large site; that was not isolated.
The indexes have since been bit-packed. By window is the default.

A comparison of all four options with 8 workers and three seeds (200 scans; 150 queries/s) ran while the machine's load average
was 170, and decides nothing: the slowest scan took 4.1 to 10.6 s in every option, and most interactive runs were overloaded. Scan bytes (0.6 to
0.7 GB) and worker CPU (13 to 21 s) did not differ by option.

### On an idle machine

All four options ran alternately on the full `peak` federation with 4 workers. `ablation.md` has the method and the other figures.

| Measurement | By window | By site | One reader | Every worker |
| --- | --- | --- | --- | --- |
| `peak`, 20 s (`6315c79`): p99 ms | 214; 191; 193 | 200; 197; 189 | 203; 186; 204 | 273; 191; 211 |
| The same: slowest scan, s | 22.4; 21.5; 21.4 | 20.2; 24.2; 21.3 | 22.3; 22.3; 20.8 | 21.6; 21.8; 21.5 |
| `scans` (`6315c79`), s | 1.83; 1.84; 1.97 | 2.12; 1.99; 1.85 | 1.90; 1.72; 1.81 | 1.78; 1.61; 1.61 |
| 1,500 queries/s, 12 s (`6315c79`): p99 ms | 607; 562 | 2,387; 2,122 | 450; 412 | 725; 439 |
| The same (`541b98f`, other seeds) | 299; 555; 737 | 338; 1,040; 363 | 338; 569; 467 | 395; 666; 696 |

- At peak load, placement does not matter. Nor do 200 scans repeat the gain of 40% that one run of 50 on a shared machine had shown.
- At 1,500 queries/s, placement by site is the only option that exceeds 1 s, in three of five runs, although it beats the default in one. It also sends 2 to 4% more reads.
  The run with 2,122 ms had 90 s of steal, and the next two, with 412 and 439 ms, had about 75 s.
- One reader with the whole cap has the same locality and none of those outliers, which points to the third of the permits as their cause.
- One reader is as fast as the default or slightly faster, and every worker ends `scans` 3 to 18% sooner. Neither gain pays for its cost: a site that stops with its
  worker, or every index at every worker. By window over 3 readers stays the default.

## Hot runs

The design says that a hot shard spreads over its site's readers. The first rule spread every run above 200 queries/s at one
coordinator, and ranked the readers by query, so that a hot query also needed fewer calls. It was the largest single loss of
the hot-gene benchmark:

| `hot` on `peak` | Spread above 200 queries/s | Never spread |
| --- | --- | --- |
| 10,000 queries/s for 15 s from empty caches, idle machine: busy; p50; bytes read | 24%; 695 ms; 4.4 GB | 6%; 356 ms; 2.0 GB |
| 4,000 queries/s for 12 s after a warm-up, shared machine: site reads; worker CPU | 28,000; 45 s | under 1,000; 10 s |

Three copies of the hot windows did not fit the caches. And there was nothing to balance: a query has 40 tasks whose runs hash
independently, so the hottest run is under 1% of all tasks, and a cached task costs its worker about 9 µs.

A run is now spread only if it is also at least half of an average worker's interactive tasks (`query.hot_run_share`). That happens with few
sites, where one run can be most of the load, and never in the benchmark's federations. With this rule the second measurement gave
under 1,000 reads and 17 s of worker CPU for 48,177 answers, none of them busy. The gain of spreading with few sites is tested for its
placement only, and was not timed.

## Unequal readers at a slow site

A site that takes 2 s for a read serves 135 reads/s on 270 permits, and peak load asks for about 125. Runs of `slow-site` for 30 s gave 0 to 15 partial answers, and twice over 540.
We suspected our latest change, but the readers' gauges showed the cause: one had 306 queued reads while the other two had free permits. That site has about 100 runs, so hashing gives one reader up to 40% of them,
and the hashes differ in every cluster.

| Option | Verdict |
| --- | --- |
| Shorter runs | Not built. Every scan would have several times the tasks. |
| Move permits to the reader with the queue | Not built. A grant moves through Raft, and only after its reads have ended. |
| Compare the readers' latencies | Not built. They lag by the length of the queue. |
| **While a site is congested, give an uncached task of an infrequent run to a reader that has about the fewest** | Chosen (`query.balances_readers`). Frequent runs stay, so hot windows are still cached once. |

| Seeds 101 to 103 | Partial answers | Worst p99, s | Queued reads at the three readers, in one sample |
| --- | --- | --- | --- |
| Hashing alone | 599; 10; 2 (seed 101 again: 548; 15; 4) | infinite; 8.8; 7.9 | 63, 57, 306 |
| Balanced | 0; 0; 0 | 6.3; 6.2; 6.6 | 116, 123, 98 |

The queue of the cold start now drains: the p99 of a second falls to 3 to 5 s by the end of the run.

## Many sites and workers

A query makes one call to each worker that has one of its tasks. With 200 sites and 100 workers as processes of one loaded machine
(`demo` profile, 40 queries/s and 20 scans for 15 s), all 606 answers were complete and right, no site saw more than 20 reads at once, and
a coordinator used at most 183 MiB. Its latencies say nothing about separate machines.
