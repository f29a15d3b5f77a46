# Queries never ended on hung or slow result disks

**Found by** the second tester of the result store, and the tester who reproduced the known issues.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With `results/` hung at one coordinator, its large queries stayed `running`. | Compression waited for the permits that hung reads held. | Computations have their own permits, and never wait for the disk. |
| The hung copies counted as intact. | Only the ledger's writes were watched. | A holder's copies stop counting while its ledger's disk hangs, or a listing of its directory and one read fail or take over 10 s, and other voters copy them. |
| With syncs of 4.5 s everywhere, no query ended. | An append timed out after at most 4 s, at every choice of holders. | Once every majority has a holder that timed out, the timeout doubles, up to 30 s. A fast batch ends that. |

**Failed attempt.** The first check only listed the directory. The tester of the core showed a disk whose listings work while its
reads and writes hang; `copies_of_a_coordinator_whose_ledger_disk_hangs_do_not_count_and_are_replaced` covers it.

**Option.** A higher fixed limit would let one hung disk delay the others for more than the promised 5 s.

**Cost.** If a majority hangs and then all but one disk recover, one batch can wait up to 30 s for that disk.

**Tests.** `coordinator_whose_results_directory_hangs_stores_rows_at_the_others` and
`query_ends_although_every_disk_is_slower_than_the_usual_timeout`.
