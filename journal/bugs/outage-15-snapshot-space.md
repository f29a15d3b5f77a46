# A coordinator with little free space never rejoined

Found by the tester of the result store. A coordinator with 250 MiB free, which needed a snapshot of under 1 MiB, stayed unready with no
message in the status.

**Cause.** It refused snapshot pages below `--min-free-disk-mib`, and only a ready node deletes the expired results that took the space.

**Fix.** A snapshot can use all but 32 MiB. Below that, the node drops the partial snapshot. The status of an unready node names its full disk.

**Options.** Announcing the snapshot's size would need a scan of the state and a new field. Deleting results by a stale manifest could lose data.

**Cost.** A state that does not fit is sent again and again until an operator frees space.

**Test.** `restarts::node_below_the_free_space_limit_receives_a_snapshot` in `fedvar-ledger` fails without the fix.
