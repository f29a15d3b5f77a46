# A damaged state beside an older or empty disk lost a write, or stopped the cluster

**Found by** an independent tester of 0.4, on real processes. It is [outage-47](outage-47-damaged-state-after-a-snapshot.md), and the loss that its entry predicted.

**Symptom.** Voter A installed a snapshot, acknowledged a write together with B, and lost its state before it had a checkpoint. If B returned on an older disk,
all three were ready and gave 404 for the write. If B returned empty, every request gave 503, although C had every entry.

**Cause.** A node could have purged its log beyond its only other copy of the state: after a snapshot, after a copy from another member, after the loss of its log,
and after a repair had consumed the checkpoint. Without a state it reported only the *start* of its intact log, and could take a state only from a member that had applied that far.

**Fix.** [The design entry](../damage-beside-an-older-disk.md) has the options.

1. Every state that the log cannot rebuild is copied to the checkpoint first, and a repair copies the checkpoint instead of renaming it.
2. A node without a state reports the end of its log, and restarted voters wait while that is the longest.
3. It takes the state of any member whose *log* has its first purged entry, and prepends the entries between the two to its own log.
4. The same mistake existed for a lost log: one known loss was a minority, so an older disk beside it went unnoticed. A node now keeps the ID of its last applied entry outside its stores,
   and a voter whose vote is below a term that it has led counts as lost.

**What remains.** An *emptied* disk beside an older copy, with a third voter that lags, equals two older copies, and has no fix unless the third has seen the older one [advance later](ledger-115-older-disk-beside-a-lost-one.md).
Nor is a copy noticed that was taken from a running leader in its last term, if the damaged follower had not learned of the commit.

**Cost.** A snapshot is installed one copy of the state later. Each batch of applied entries writes 256 bytes more, without a sync.

**Tests.** The first four of `lost_states.rs`, and `damaged_state_after_a_snapshot_is_repaired_beside_a_lost_disk`, which was expected to fail.
