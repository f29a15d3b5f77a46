# The history check and the simulation missed three losses

Both passed on 0.2, in which testers found [appends after a rewrite](bugs/loss-1-append-after-rewrite.md), results deleted after read
errors, and slow registrations that undid later ones. Neither released, erased or failed a read, and each dataset had one writer.

The history check now has five more scenarios, and the simulation has `removals`. The earlier tests keep their workloads and seeds.

## The history check against 0.2

```sh
fedvar-4ad21c7 history prepare --directory run    # 0.2 refuses the federation that 0.3 generates
fedvar history run --directory run --node-executable fedvar-4ad21c7 --scenarios SCENARIO \
    --duration-s 30 --rate 10 --fault-interval-s 5 --max-fault-duration-s 4
```

| Scenario | Violations | Symptom |
| --- | --- | --- |
| `releases` | 3 | A retained large result gives 503 at every coordinator: `cannot decode Vec<ErasedRange>`. |
| `erasures` | 6 | Small results give that error, and coordinators do not become ready. A running query is readable after its erasure. |
| `cancellations` | 3 | As with `releases`. |
| `read-errors` | 7 | That error again, and no coordinator becomes ready. This run showed no wrong 410. |
| `overlapping-registrations` | 216 | 12 of 25 superseded registrations were not refused, and later queries used them. |

On 0.3, the five together had no violation in five consecutive runs on a busy machine and one on 2 cores. Neither had one run
of 150 s with `faults` too.

## The simulation

`removals` passed 167 of the seeds 0 to 167. In seed 38, one coordinator's log and state were damaged and the leader's disk was
emptied within 1.7 s, and the cluster stayed in recovery. The repair of the log had dropped entries that the checkpoint needed.
That is not fixed. In a build in which one failed read makes a sector lost, 2 of the test's 8 seeds fail.

The simulation has no overlapping registrations, because it does not run the coordinator's registration code.

## Failed attempts

- Releasing and cancelling the federation's own queries passed on 0.2. An open segment is rewritten only after 1 MiB of it is
  released, the largest result had about 2,000 rows, and the check sealed segments at 256 KiB. These two scenarios therefore add
  a file of long insertions and use the default segment size.
- The check first expected a `DELETE` that got 404 to cancel a validation. It changes nothing.
- The check first took a query's sites from its first document, and reported erasures of queries without the erased site. A takeover
  had planned them again with a catalog that had it.

## One incomplete answer with a healthy path

`fedvar history run --duration-s 300 --seed 90417` had failed in its one run on 3 cores of a busy machine. One run on 0.3, with 32
cores at a load of 45 to 60, had no violation in 13,191 queries and 8,348 sites with a healthy path. The cause remains unknown.

## Tests

`promises_hold_with_removals_read_errors_and_overlapping_registrations` and `removals_and_read_errors_keep_other_results`.

## Waiting queries, stale data and disks

Seven scenarios came with 0.5. A preloaded library keeps an undo log of unsynced writes, which the check applies after a kill. It does not undo directory operations.
One run each, on a busy machine:

| Scenarios | Seed, duration | Queries | Violations |
| --- | --- | --- | --- |
| `stale-data`, `waiting-queries`, `mixed-site-faults` | 101, 150 s | 5,158; 869 of them while stale data was forbidden | 0 |
| `power-losses`, `disk-losses`, `one-way-cuts`, `crash-loops`, `waiting-queries` | 102 | 5,766, with 64,506 lost writes | 2, and one of the check itself |
| The same and `stale-data`, after the fix | 103, 240 s | 7,444, with 105,671 lost writes | 0 |

The two violations were one bug. A registration discards a site's part, and a waiting query's last round asked no site, so its partial answer lacked healthy sites.

The disk scan reported the stored parts of waiting queries as resident data, because both hold rows in one encoding. With `waiting-queries` it does not search for those fragments.

A fourth run had all seven scenarios and `faults` (`648d478f`, seed 104, 180 s, 3,802 queries). The five promises held. Five answers named a site as stale with an age beyond its limit: a hot block's
presence probe gave its own age to a site of which it had no dataset. No old data was used, but a healthy site could be marked too (`test_idle_hot_block_does_not_make_a_healthy_site_stale`).
Seven sites with a healthy path timed out. The five that were printed were sent in one second, at a load average above 200 and beside a benchmark of higher priority; that cause is likely, but not shown.

On the same day, `fedvar-simulation permits` passed the new seeds 46,000 to 46,023. `fedvar bench --scenario crash-loop --duration-s 60` on 40 sites had no partial answer among 1,194.
