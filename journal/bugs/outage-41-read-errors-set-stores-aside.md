# Read errors on the journals set intact stores aside for good

**Found by** a tester of the operator's tools.

**Symptom.** Reads of the ledger's journals gave EIO for 150 s, at a sole voter or at all three. Afterwards every request got 503, also after
a restart, and the message suggested emptying a directory whose data was intact. Version 0.2 recovered.

**Cause.** The fix of outage-30 sets a store aside after 60 s of read errors, and nothing opened it again.

**Fix.** Such a store gets the empty file `lost-sector`. While the coordinator waits under the restart rule, and at each start, it reinstates the
marked stores once all of them are readable. It removes the markers before it runs Raft or forces a new cluster, because the former
stores lack later promises. A store with a failed checksum is never reinstated.

**Rejected by argument:** not counting a wholly unreadable journal as damage. Two single sectors that return would cause the same outage.

**Cost.** A waiting coordinator reads its marked stores every 3 s.

**Interrupted repair.** A second tester killed a coordinator after it had replaced its state, and before it set its log aside. The next start found
that the intact log named no current state, and set it aside without a marker. A start now reinstates the state that its log names, if that
is marked and readable. This changes no entry and no vote.

**Open.** If both stores were unreadable and only one becomes readable, neither is used; version 0.2 is down then too. A sole voter needs a backup.
No fix was tried. Each log names one state, so a fix must pair a former store with the other's replacement, and keep the record of the loss right across a crash.

**Tests.** `test_stores_are_reinstated_when_their_read_errors_end`, `only_marked_stores_that_a_log_names_are_reinstated_and_only_before_raft_runs`,
`state_is_reinstated_after_a_repair_that_was_interrupted_before_it_replaced_the_log`, and the expected failure
`readable_log_is_reinstated_while_its_state_stays_unreadable`.
