# The test of a query without a copy depended on two races

**Found by** CI. `query_without_any_copy_is_gone_and_the_audit_log_names_the_gap` then failed in 115 of 300 runs.

**Cause.** The test was wrong. A paused clock does not make a run repeatable, because `tokio::select!` and Raft's timeouts draw unseeded random numbers.

| Race | Effect |
| --- | --- |
| The first epoch of the write-ahead log opens about when the test stops the cluster. | If it is open, the empty disks have lost its files too. The audit log rightly has a second gap, which comes first. It starts at 0 if the ledger clock had no update yet, so it covers the cluster's whole life. |
| `stop_all` stops one node after another. | The last two can archive the audit record, so two segments are lost. With the first race removed, this failed 32 of 141 runs. |

**Fix.** The test runs without the log and with an open epoch, and cuts off all nodes before it stops them. It now also checks the number of gaps and the end of the segment's gap. 312 of 312 runs passed.
