# An independent fault check of segments, summaries and hot blocks

Results moved from Raft to segments, datasets to summaries, and frequent loci to resident keys and hot blocks. Each is a new way to
lose an acknowledged query or to answer from an old registration. [The history checker](history-checker.md) changed together with that
code, so this check used a separate Python harness, generator and oracle, written from the documentation. The harness is not in the repository.

## The promises

| Promise | The check fails if |
| --- | --- |
| 1. An answer is final only if every site was read. | A verdict is `absent` in a partial or interim result; `incomplete_sites` differs from `sites`; a site is complete while it is paused, or after it has failed every request for longer than its `cache_ttl_s`. |
| 2. Counts and rows are exact. | A verdict, count, denominator, frequency, group, interim result or row differs from the oracle over the complete sites. |
| 3. No site exceeds its cap, and a paused one is not read. | The site's own counters show either. |
| 4. An acknowledged query is never lost, and ends once. | After the faults, a coordinator lacks it or has another document or other rows; `running` follows an end; an idempotency key has two IDs. |
| 5. A registration, withdrawal or deletion holds from its acknowledgement. | No combination of the dataset versions that were current during the query, and open to the user's groups, gives the answer; `catalog_version` falls. |
| Damaged, empty and older disks are repaired. | A coordinator is not ready, or a segment lacks a copy, after 60 s. |
| Nothing acknowledged is lost unattended. | A cluster with a damaged majority serves without an acknowledged write. |
| The audit log and the listings are complete, and a release holds at once. | An acknowledged ID is missing or repeated; a released query is readable. |
| Data stays in place. | A node's disk or log holds a sample name or VCF text. |

## Method

Everything ran as real processes on loopback, on one loaded machine with 32 cores, with the data directories in memory.

**Faults under load.** 3 coordinators, 4 workers and 4 sites, with `cache_ttl_s` 0, 4, 300 and 300.

| Part | Content |
| --- | --- |
| Data | Two datasets of per-patient VCFs and two of gVCFs, with dataset summaries; one cohort without a summary. All have sample sheets. 15 to 90 people each, and SNVs at 5,000 positions, with no-calls, failed filters and blocks with GQ 0. |
| Oracle | A bit mask of people for each variant and call. |
| Load | 120 or 160 queries/s for 90 to 145 s from 24 users, 70% at three loci. All kinds; variants, lists, regions and contigs; `pass_only`, `people`, `group_by` and `combine`. Each has an idempotency key, 20% have `wait=0` and 8% are sent twice at once. Some are cancelled or released. |
| Catalog | Withdrawals, summary updates, replacements and deletions. After each, every coordinator is asked at once, if a person was removed for a variant of theirs at a hot locus. |
| Coordinators | 11 faults in each run: 2 kills, 2 pauses, a SIGTERM, an empty disk, an older disk, a kill of every node, and three rounds of flipped bits. The last round damages the segments of all three at different offsets, and the ledgers of two. |
| Workers, sites | Independently: kills, SIGTERMs and pauses of up to 16 s; pauses, hangs of 17 s, 503s, and corrupt, short or wrong ranges. |
| Afterwards | Every acknowledged ID is read at every coordinator, rows are paged, and 15% of the keys are sent again. |

"Small" runs have segments of 256 KiB, an index file for every 300 to 1,000 queries and 64 KiB of retained log. The metrics showed
answers from hot blocks and resident keys. With each withdrawal moved 1 s earlier in the first run's record, the check reports 1,886
violations, so it does notice a late one.

**A damaged majority.** One coordinator is killed, the others acknowledge 40 more writes and are killed too, and their journals are
damaged in different blocks. Then all three start. Each kind of damage has 4 trials.

**Differential queries.** The oracle has only SNVs. So two clusters got the same queries on 10 sites of `hospitals`, with indels, structural
variants, X, Y and withdrawals: one with summaries and hot blocks, and one with the source files and no hot blocks.

## Results

| Commit | Run | Acknowledged | Complete; partial; cancelled | Worker faults | Site faults | Catalog changes | Damaged files | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| near `b4474c0` | default | 11,800 | 7,987; 3,790; 23 | 8 | 6 | 46 | 69 | 0 |
| `9373b6f` | small | 12,892 | 10,041; 2,756; 34 | 13 | 6 | 47 | 111 | ended by finding 3, before the final reads |
| `9373b6f` | small | 17,280 | 12,263; 4,983; 34 | 9 | 5 | 51 | 124 | 0 |
| `9373b6f` | small | 16,362 | 12,446; 3,881; 35 | 10 | 7 | 50 | 147 | 0 |
| near `53c32a7` | default | 11,881 | 9,644; 2,222; 15 | 10 | 6 | 49 | 89 | 0 |
| near `53c32a7` | small | 14,128 | 12,017; 2,104; 7 | 9 | 6 | 38 | 120 | 0 |
| `289a5ab` | default | 13,930 | 10,490; 3,411; 29 | 7 | 7 | 59 | 78 | 0 |
| `289a5ab` | small | 14,554 | 10,991; 3,527; 36 | 10 | 5 | 41 | 123 | 0 |
| `3e6a8d2` | default | 15,499 | 12,836; 2,646; 17 | 11 | 8 | 57 | 107 | 0 |
| `3e6a8d2` | small | 18,950 | 14,629; 4,307; 14 | 11 | 7 | 50 | 153 | 0 |

`3e6a8d2` was an unoptimized build. From `289a5ab` on, some segments got a zeroed 4 KiB block in place of a flipped bit.

| Commit | `fedvar history run`: queries; node faults; violations | Differential queries; differences |
| --- | --- | --- |
| near `b4474c0` | 6,219; 13; 0, without hospital data | |
| `9373b6f` | | 5,000; 0 |
| near `53c32a7` | 5,389; 12; 0 | 4,479; 0 |
| `289a5ab` | 5,825; 10; 0 | 5,000; 0 |
| `3e6a8d2` | 5,567; 15; 0 | 1,957; **1** (finding 6) |

| Damage at two coordinators | `9373b6f` | `289a5ab` and `3e6a8d2` |
| --- | --- | --- |
| A flipped bit or a zeroed 4 KiB block, in the log or in the state | recovers | recovers |
| A flipped bit in both | 503 | 503 |
| A zeroed block in both | **serves without 40 of 190 writes** | 503 |
| A flipped bit in the log, and the state without its unsynced end | **serves without 20 of 190 writes** | 503 |

## Findings

The random faults found neither loss, because no third coordinator lagged when they damaged two. Both came from reading the repair code,
and were then reproduced in every trial.

1. **A zeroed block lost acknowledged writes.** fjall takes it for the end of the journal. Before a flush, all tables then agree on an
   older state, so the batch markers notice nothing. Since `4a9828a`, each store records its synced batch count in a separate file, and a
   store with fewer batches is damaged.
2. **A power loss with damaged logs lost acknowledged writes.** A state was trusted to hold every write that its leader had acknowledged, but
   it is not synced before the acknowledgement. The test of that repair kept all unsynced writes. Since `4a9828a`, a state is trusted only if
   it has every batch that was written, and the machine has not restarted.
3. **Open: one flipped bit in both the log and the state of two coordinators gives 503,** also if the third is intact and current. A
   damaged journal is discarded whole, and nothing then proves that the third has every write. The remedy is `--force-new-cluster`. A synced
   record of the last log ID would be that proof. After the second run, the majority's damage under load was limited to one of the two stores.
4. **Open, and not reproduced:** if the list of erased ranges in a shrunk segment is damaged, that copy's frames after the first range
   are unreadable. One of them that is also damaged in the other copy then counts as lost.
5. **Limit:** a sample sheet has no checksum at its first read. Corrupt responses were refused here, because they altered a queryable
   column's name. Other corruption is caught only by TLS.
6. **Fixed after the check: the `sample_count` of a `records` region could omit an off-target carrier.** It needs no fault. Generate
   `fedvar synth --profile hospitals --scale 0.1 --people-scale 0.02 --sites 10 --seed 7`, and ask for `chr2:112625-112725`. `site07` has no
   target there, but one person carries a deletion from 112,478 into the region, so its `sample_count` must be 1. `count` gives 1. `records`
   gives 0 from the source files, and from the summary until the query has been repeated. Verdicts and rows agree.
   The earlier runs had other seeds, so they do not show since when it existed. The cause: a worker evaluates a gVCF row that starts
   before the region at that row's own position, and returned carriers only for strata that are not covered *there*. It now returns the
   carriers of every such row.

## Changes to the fault tests since `8b0b9a7`

One assertion was weakened in the ledger's tests and then restored. None was weakened in `cap`, `recovery`, `history` and `operation`.

| Test | Change |
| --- | --- |
| `isolated_leader_refuses_reads_and_writes` | Refusals now come before the readiness probe fails, so the test waits for that. The wait first allowed 120 s. Since `3e6a8d2` it allows 4 s, which is as strict as before. |
| `cap` | The site with a cap of 2 has 8 files in place of 4, because a run had failed by never reaching the cap. The assertions are unchanged. |
| `cluster_resumes_with_its_addresses_and_queries` | Waits until the killed coordinator is reaped. The assertions are unchanged. |
| The ledger's tests of queries, keys, expiry, quota and audit | Have counterparts in `fedvar-results`. |
| `empty_nodes_create_no_cluster_while_a_peer_is_silent` | Replaced by `empty_majority_refuses_until_a_disk_returns`, because an empty majority must now give 503. |
| `process_without_a_cluster_certificate_cannot_call_or_join` | Its case with the HTTPS certificate moved to `fedvar-rpc`. |

## Not covered

Real power loss and `fsync`; separate machines; TLS; five voters; membership changes; expiry, erasure, backups, `--force-new-cluster` and upgrades;
clock steps; full disks; Beacon; filters; longer runs. Partitions, slow disks and saturated caps occurred only in `fedvar history`.
