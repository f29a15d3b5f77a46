# A former sole voter served alone from an older disk

Found by the tester of the operator's tools. One of three voters started, before the other two, on a copy of its disk from its time as
the only voter. It was ready at once and answered "absent" for an acknowledged dataset. After a few restarts its term was the highest,
and it excluded the two intact voters.

**Cause.** The restart rule made a sole voter wait for its `--peers`, with two exceptions: a membership that `--force-new-cluster` wrote,
and addresses that had been members before. Both hold for a cluster that has grown again at its old addresses.

**Fix.** The exceptions are gone. A recovery starts the survivor with only itself in `--peers`, and the message of a waiting node says so.

**Options.** Nothing on the disk can tell a current copy from an older one, so the evidence must come from the configuration. Rebuilding
a state whose applied entries Raft truncates would not prevent the wrong answers, and was not tried.

**Cost.** A sole voter does not start while a listed address is down.

**Tests.** `sole_voter` in `fedvar-ledger`, after a forced recovery and after removals. Both fail without the fix. The two existing
tests of a survivor now follow the new procedure.

**Found by the tester of this fix.** A directory that had already served alone still rejoined, with its own state or with the highest term. A starting
sole voter now compares its last entries with those of each peer that has a later membership of several voters. If they differ, it refuses to join and
reports itself as empty (`disk_that_has_served_alone_is_refused_and_excludes_nobody`). A first attempt compared entry IDs, which
are equal when both histories continue in the next term. It is not detected if it has changed its own membership
since, if it has already rejoined under 0.2, or if its log is the shorter one and every peer runs 0.2.
