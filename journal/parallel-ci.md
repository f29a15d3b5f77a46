# CI in parallel

## Problem

`.ci/run` took 42 minutes on 32 cores. Its stages ran in sequence, and pytest ran its 983 tests one at a time for 21 minutes.

## Measurements

These are single runs from fresh clones, on 32 cores that other builds shared, at load averages of 20 to 175.

| Stage | Seconds | CPU seconds |
| --- | --- | --- |
| Set-up without Debian's packages, beside the build | 75 to 96 | 65 |
| Build, with and without incremental state (3.7 GB) | 184; 183 | 3,520; 3,520 |
| clippy, beside the build at a nice value of 19 | 186 | 490 |
| nextest with 12 clusters in name order; 16 with the longest first | 262; 241 | 2,360; 2,250 |
| pytest with 16 workers and work stealing, beside nextest, without the 56 tests of version 0.2 | 221 | 1,150 |

The critical path is the build, through `fedvar-ledger` (55 s) and `fedvar-coordinator` (54 s), and then the longest tests, which wait for
120 to 150 s of real timers. The CPU time alone needs 4 minutes of 32 cores, or an hour of 2.

## Decisions

- The suites run together, each with one cluster for two cores, and at least two. On 2 cores, the 18 Rust tests of histories, benchmarks,
  caps and site limits passed beside 118 Python tests.
- clippy has its own target directory, because cargo's lock would put it on the critical path.
- The page is built into `target/page` and compared, because the binary embeds `web/dist`.
- pytest hands out `slow` tests first, then groups of up to 40 tests that share a module's fixture, and then single tests. Distribution
  by file would take at least 263 s for `test_damaged_ledger.py`. Work stealing starts a slow test at an arbitrary time.

## Ports

Tests found a free port and released it, so another process could take it before the server started, or between two starts.

| Option | Outcome |
| --- | --- |
| A range for each worker | Two checkouts collide. |
| Lock files | The kernel and other programs ignore them. |
| Port 0, or inherited listeners | Peers need the addresses in advance, and a stopped node must refuse connections. |
| A network namespace for each test | It needs privileges. |
| A bound socket that does not listen, with `SO_REUSEADDR` set after the bind | Chosen, as in the launcher. A server can listen on the port, and no other reservation gets it. |

The launcher's reservations ended with its process, so a resumed cluster could find a port taken. Each socket now connects to itself, and
TIME_WAIT keeps the port for 60 s. The upgrade tests have ports that are stored in their fixtures, and take turns under a file lock.

## Failures

- `micromamba create --quiet` failed without a message once a concurrent stage had created `.tools`. The set-up now uses `install`.
- One pytest worker used a core for over 10 minutes in a module with 13 failed comparisons of long lists. pytest computes whole diffs if `CI` is
  set, which is the probable cause, so `scripts/test` unsets it. A Python test now also has a timeout.
