# Two replacements allowed a second cluster beside a working first one

**Found by** reading, in the search for a fix of [ledger-108](ledger-108-second-cluster-and-non-voter.md). The test `replacing_every_member_keeps_queries_and_chunks` passed through this state.

**Symptom.** With `--peers A,B,C`, C is replaced by D and B by E. If A loses its disk and the machines of B and C start empty, the three create a cluster unless another node reaches A in time. D and E are a quorum of the first,
so both clusters acknowledge writes. The manual says that such a `replace` is refused.

**Cause.** Only the addition of a voter compared the lists with the voters, and it counted the one that was about to leave.

**Fix.** A voter's removal is refused too if it leaves a running member's list a minority. The message has the list to restart with.

**What remains.** The list of a member that is down is not known.

**Cost.** A `replace` stops between its two steps if the members have not restarted since an earlier one. If the old voter is down, the restart needs `declare-lost`, and the cluster does not serve until then.
A tester met that after following the manual, which only said to edit the files. It now says to restart the coordinators too.

**Test.** `removal_is_refused_if_the_configured_peers_would_be_a_minority`.
