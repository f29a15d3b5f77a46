# Registration

## Problem

A registration reads the site, so it takes from milliseconds to minutes. Its acknowledgement must order it before every later
query at every coordinator. A client that got 202 must see the end from any coordinator, also if the validating one dies. A
rejected request must change nothing, and an old, slow request must not overwrite a newer one.

Figures are from one 32-core machine that other jobs shared, at a load average of 20 to 180. Counts and CPU times are
reliable, and wall times are pessimistic. The command is `tools/fedvar-testkit/examples/catalog_scale.rs`, with 3 coordinators
and 4 workers. Its files have one record and 100 samples, so it measures the catalog and not decoding. It checks every answer.

## Where the state of a validation lives

These options were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| In the validating coordinator's memory | Other coordinators report the previous dataset as `active`, which a polling client takes for its acknowledgement. |
| Commit an intent first, always | Two commits for every dataset. Worse: request A is validating, a bad request B replaces its intent and fails with 422. Keeping B's `rejected` breaks "changes nothing"; removing it shows the old dataset as `active`, so A's client is falsely acknowledged. |
| Commit an intent, and reject it if its coordinator dies | A rolling restart would fail every long registration. |
| **Commit an intent only when the answer is 202** | Chosen. |

A validation that ends within `wait` makes one commit, or none if it fails, and is dropped if its client disconnects. A longer one
commits a `Registration` with a random attempt number and the request's text. The final commit requires that attempt to be current,
so `PUT` and `DELETE` cancel it by removing it. The leader restarts a registration whose coordinator has been unreachable for 3 s.
Progress is not committed: any coordinator asks the validating one.

Costs: a takeover validates every file again, and the request of a long registration passes through the log in addition to the dataset.

## The read barrier, and whether the tests notice its absence

Authentication and the catalog come from one read-index barrier for each request. To check the tests, the barrier was replaced by
the local catalog. A test that registers and then queries all coordinators, 48 times, caught that in only 2 of 3 runs, and the
revocation check in the route test in 0 of 3: on loopback a follower is usually current before the next request arrives. A second
test now stops a coordinator with SIGSTOP, registers and revokes elsewhere, puts requests into its sockets, and wakes it. It caught
the missing barrier in 3 of 3 runs.

## A large commit starved

Rules such as "two sites cannot share a URL" are checked against a catalog version, and the commit is a compare-and-set on it.
At first each attempt encoded, hashed and decoded the whole dataset between the read and the commit, so any other change in that
time forced a retry.

| 100,000 files, while each coordinator creates a token every 20 ms (dev build) | Run 1 | Run 2 |
| --- | --- | --- |
| Encode in every attempt | not done after 100 s | not done after 100 s |
| Replicate first, then repeat only the check and one small entry | 19.7 s | 13.0 s |

The first try at showing this, with 60,000 files and a token every 100 ms, did not starve (4.6 s), and nearly dismissed the suspicion.
Not built: a separate version for tokens, which would not help against small dataset changes, and rules inside the state machine,
which would make every rule part of the stored format.

## Files in flight

The first version kept 12 batches of up to 256 files in flight whatever the cap was. With a cap of 12, reads of 200 ms and 400 files,
progress was still 0 after 27 s: a file needs 6 reads in several rounds, and in one queue the rounds of all files take turns. Limiting
the files in flight to 4 for each permit fixed that; the test that waits for progress went from over 60 s to under 30 s.

## Scale

Release build. "Slow" sites have a cap of 300 and reads of 30 ms median and 150 ms p99.

| Files | Sites | Registration | Reads | Peak memory: coordinator, worker | Restart of a killed coordinator |
| --- | --- | --- | --- | --- | --- |
| 1,500 | no latency | 0.37, 0.43, 0.41 s | 9,000 | 46, 40 MiB | at most 0.23 s |
| 15,000 | no latency | 3.2, 3.9, 4.5 s | 90,000 | 86, 62 MiB | at most 0.45 s |
| 150,000 | no latency | 46.8, 41.3, 40.3 s | 900,000 to 903,000 | 391, 170 MiB | at most 0.84 s |
| 150,000 | slow | 213 s (one run) | 910,000 | 372, 167 MiB | 1.2 s |
| 40 x 1,400 | slow | 20.2, 15.3, 9.8 s | 358,000 to 395,000 | 205, 157 MiB | at most 0.58 s |

No read exceeded a cap. Time is linear in the files. The limit of the slow case is 900,000 reads x 38 ms / 270 granted permits =
127 s; the rest was not attributed (candidates: the permits reserved for interactive work, and the machine's load). Fewer reads
for each file would gain more than closing that gap. During that run, queries of another dataset had a p99 of 20 ms and a maximum of 360 ms.

### Do more files slow a point query?

The first measurement said yes: a p50 of 6.6, 10.5 and 17.6 ms for 1,500, 15,000 and 150,000 files (medians of three runs), which
looked like a walk over the files. It was the workers' index prefetch, which was still running: the site counted 60,000 to 128,000
reads during 300 queries.

| p50 of 300 uncached variants, alternating | 15,000 files | 150,000 files |
| --- | --- | --- |
| Directly after registration | 9.4, 9.8, 5.2 ms | 19.2, 12.9, 13.1 ms |
| After the prefetch | 5.3, 4.1, 4.4 ms | 7.2, 3.8, 4.8 ms |

Until its index is prefetched, a file costs a second read: the p50 at the slow site was then 81 ms. The very first query, which
can wait for the workers to load the file list, took up to 469 ms.
