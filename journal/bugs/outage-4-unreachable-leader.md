# A leader that nobody could call stayed the leader

Found by the tester who checked client histories. When connections to the leader's RPC port stalled and its own worked, both followers
gave 503 and every worker lost its lease for as long as the cut lasted. Only the leader passed `/readyz`.

**Cause.** Heartbeats use the leader's outgoing connections, so no follower campaigned. Barriers, proposals and leases need incoming
ones, which nothing checked.

**Fix.** A node's status lists the members that did not answer its last ping. A node that a quorum of the other voters has listed for 2 s
withdraws, as one with a hung disk does: it sends no Raft message and fails its barriers, until they reach it again.

**Options.** After a mere transfer of the leadership, the node could win a later election. It would also receive no heartbeat from its successor.

**Cost.** The service still stops for the 3 s of detection and an election. Followers of version 0.2 report nothing, so the fix needs upgraded ones.

**Test.** `links::leader_that_nobody_can_call_is_replaced_and_returns` in `fedvar-ledger` fails without the fix.

**Found by the tester of this fix.** While a third voter was down, such a leader could not withdraw, and passed `/readyz` although no worker
had a lease. It now fails `/readyz` if no reachable peer can call it and every worker is suspended. With a worker it still serves, as the only
coordinator that can (`leader_that_nobody_can_call_is_unready_while_a_third_voter_is_down`).
