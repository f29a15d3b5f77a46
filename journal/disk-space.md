# Large writes of the ledger and the free disk space

`--min-free-disk-mib` stopped queries, but not the ledger's own large writes: [a registration](bugs/ledger-110-registration-fills-every-disk.md) and
[a checkpoint](bugs/ledger-111-checkpoint-fills-every-disk.md) each took a serving cluster down.

## A change of the catalog

A change of S bytes goes to the log, the state and the checkpoint, and each store's journal holds up to 64 MiB of it again. A majority of the voters must have
3 × (S + min(S, 64 MiB)) free above the minimum. A withdrawal counts two stores, and leaves only 32 MiB. Each later part needs twice the remaining bytes, which stops
concurrent changes before the minimum.

| Option | Outcome |
| --- | --- |
| Estimate the compressed size | Rejected. A dataset of 733 MB took 760 to 900 MB in all stores, but pseudonyms do not compress, and the log's newest tables are not compressed. |
| Use the first estimate for every part | Rejected. The journals take their share first, so a change that just fits would fail halfway. |
| Require room at every voter | Rejected. One low disk would stop all registrations, although it stops no query. |
| Retry until there is room | Rejected. The steward would see only `validating`, and the change would take the space that the operator frees for queries. |
| 503, as for a query | Rejected. Clients repeat that, and each repetition validates the whole dataset. It stays 503 `no_quorum` while an unreachable voter could complete a majority. |

Changes of up to 128 KiB are not checked, so that an operator can pause, remove and revoke on a full disk.

## A copy of the state

| Option | Outcome |
| --- | --- |
| Compare the state's size with the free space first | Rejected. Its files include up to 64 MiB of journal and any amount of replaced values, so a checkpoint that fits could be postponed forever. |
| Check before each page of the copy | Chosen. It needs no estimate. It stops 24 MiB early, for the memory tables that are not flushed yet. |
| Delete the old checkpoint first, if both do not fit | Rejected. It needs no space, but a sole coordinator would have no second copy while the copy reads the state, which is when damage is found. |
| Subtract the state's size from the quota of results | Rejected. In the tester's case the quota would be zero, and the fix would refuse every query. |

A coordinator that is already below the minimum lets a checkpoint use the reserve, because only that lets it purge its log.

## Other large writes

| Lead | Outcome |
| --- | --- |
| `ledger/log` stayed at 585 MiB after 60 registrations, with 16 MiB retained | Fixed. The store compacts only while it receives writes. A log whose files hold 128 MiB of purged entries (16 MiB on a low disk) is now replaced by a copy, which delays commits for the copying of the retained entries. `purged_entries_leave_the_files_of_an_idle_log` tests it. |
| The same by the store's own compaction | Rejected. Its calls are undocumented, and the one that flushes waits forever after a failed write. |
| A removed dataset can likewise stay in the files of the state | Not changed, and not measured. Later large changes, or a purge of the history, free it. |
| A coordinator below the minimum took over queries, whose rows it cannot store | It is now chosen only if all are. With five coordinators and results of 300,000 rows, release 0.4 failed some of 16 queries: `test_coordinator_with_a_low_disk_takes_over_no_query`. |
