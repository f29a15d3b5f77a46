# Two voters were declared lost, and the cluster did not serve

**Found by** an independent tester of 0.4.

**Symptom.** Two of five voters were gone after a restart of all. The first `declare-lost` failed for lack of a quorum, and the second succeeded. `/readyz` stayed 503.

**Cause.** The first declaration counted for the restart rule, but only a successful command marked the holder as lost in the manifest, so the write-ahead log's closing waited for it.

**Fix.** Each coordinator commits the mark for the members that it has joined Raft without, unless they have answered since. That also covers a quorum that forms because the second voter returns.

**Test.** `cluster_serves_after_two_of_five_voters_are_declared_lost_in_turn`.
