# A former sole voter served alone from an older disk

Found by the tester of the operator's tools. One of three voters started, before the other two, on a copy of its disk from its time as
the only voter. It was ready at once and answered "absent" for an acknowledged dataset. After a few restarts its term was the highest,
and it excluded the two intact voters.

**Cause.** The restart rule made a sole voter wait for its `--peers`, with two exceptions: a membership that `--force-new-cluster` wrote,
and addresses that had been members before. Both hold for a cluster that has grown again at its old addresses.

**Fix.** The exceptions are gone. A recovery starts the survivor with only itself in `--peers`, and the message of a waiting node says so.

**Options.** Nothing on the disk can tell a current copy from an older one, so the evidence must come from the configuration. Rebuilding
a state whose applied entries Raft truncates would not prevent the wrong answers, and was not tried.

**Cost.** A sole voter does not start while a listed address is down. A directory that has already diverged is not detected; empty it.

**Tests.** `sole_voter` in `fedvar-ledger`, after a forced recovery and after removals. Both fail without the fix. The two existing
tests of a survivor now follow the new procedure.
