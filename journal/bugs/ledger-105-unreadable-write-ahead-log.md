# One unreadable file of the write-ahead log stopped the cluster

**Found by** an independent tester of 0.4.

**Symptom.** After a restart of all coordinators, reads of one `results/wal-*` file failed at one of them. All three gave 503 without an end, and said that they were copying segments.

**Cause.** The closing needs a reply from every restarted holder, which read each file in one call and returned its error.

**Fix.** The holder reads by sectors, and [replies with its damage](../write-ahead-log-damage.md). The file is awaited for 60 s at most. `/readyz` and the status now give the cause for which a closing waits, with the holder, the file and the remedy.
A file that cannot be removed no longer keeps the later ones, and the batches that wait for a hung disk are limited to 256 MiB.

**Tests.** `one_unreadable_file_is_awaited_for_a_minute_at_most`, `brief_read_error_is_awaited_beside_a_truncation_that_a_power_loss_hides` and `last_copy_that_is_unreadable_is_named_and_awaited`.
