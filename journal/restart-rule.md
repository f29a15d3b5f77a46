# The restart rule

## Problem

Raft assumes that a node remembers its vote and its log. Here a coordinator must restart, with the same command and address,
on an emptied disk or on an older copy, which it cannot recognize. With A and B committing while C lags, B on an older disk and
A paused, B and C would elect a leader that lacks acknowledged queries.

## Options

| Option | Verdict |
| --- | --- |
| A new node ID for an empty disk, added as a learner (openraft's advice) | Rejected. An older copy keeps its ID, so every start would need a membership change, and a restart of everything has no quorum for one. |
| A lower bound in a separate file | Rejected. It is restored together with the directory. |
| Refuse votes until caught up, but accept appends at once | Rejected by argument. B can have forgotten a vote for term 5 and acknowledge a paused leader of term 4. |
| Ask a leader for a read index before joining | Rejected by argument for five voters. B's forgotten vote can still be in a candidate's count, and a voter that confirmed the old leader can complete that election later. |
| The leader commits a new entry without the node, or all voters report | Chosen. The candidate of the previous row lacks the new entry, so no majority votes for it. |

The chosen rule runs before Raft exists on the node: it writes the highest vote to the log store and keeps a bound for the log.
`allow_log_reversion` then only has to restore replication. The cost is that three voters do not serve when one restarts while
another is down. `declare-lost` is the explicit exit.

## Creating the cluster

An explicit one-time command is the usual answer, but the restart command must stay the same. The cluster is instead created when
all of `--peers` answer and are empty. That leaves one hole: a single coordinator that later grew would create a second cluster when
emptied, and would run alone on an older copy. `add` therefore refuses while a member lists only itself, and a sole voter also waits
for configured peers that were never members.

## Result chunks

Chunks are outside the log, so Raft does not restore them. A starting voter lists the chunks of enough peers to intersect every
majority. That costs 28 bytes a chunk and peer at every start. A voter can also acknowledge a chunk, lose its disk and finish this copy
before the other copies exist, so the writer counts every chunk again before the terminal commit. A repair at apply time was planned and
dropped: with the copy at start and around membership changes, it protects against no further single fault.

## What went wrong

**A stall, found by 1 of the first 400 simulation seeds.** The bound was the longest log of any node. A non-voter held an uncommitted
entry of a leader that then lost its disk. No voter could reach that bound, so nobody was elected again. The bound now takes the logs
of voters, and only the applied entries of non-voters. For the same reason it is recomputed while a node waits.

**A wrong 404, found in round 20 of random damage to real files.** A received snapshot wrote its metadata first. fjall truncates
a damaged journal without an error, so the store opened with the snapshot's log index and without its queries. The first guess was that
fjall had flushed one table ahead of another. Markers in each table were built for that, and the test still failed; the cause was the
order. Metadata now goes last, and rows without metadata count as damage. The markers stay, because a direct test shows that the
guessed case is real too.

**Two damaged stores were retried for ever.** A missing `version` file and a truncated manifest surface as ordinary I/O errors, and
only fjall's own errors counted as damage. Damage can also panic fjall's recovery, which is caught.

**A silent rollback, found by 1 of about 1,600 simulation seeds.** Leader C and A had committed 20 entries without B. A returned on an older disk,
and C lost its state and then its checkpoint. A node without a state reports no log, so A's bound was B's log, B was elected, and a listing lacked an
acknowledged query. Two of three disks had lost data, which the promises do not cover, but the cluster must then refuse. Such a node now reports its last
purged entry, which is committed, and the rule fails if no log reaches it. Its later entries still do not count: they may be uncommitted, and the
others could then wait for a node that waits for their state. So this triple fault can still lose entries after the last purged one.
The simulation now counts a node's second damaged state as a lost disk.

## Checks

| Check | Result |
| --- | --- |
| The schedule above, and emptying or damaging each disk in turn, on real processes | Nothing lost (`crates/fedvar/tests/cluster/recovery.rs`) |
| One random bit flip, truncation or removal in a stopped node's files, 135 rounds in turn over three nodes | Every query and chunk was readable at every node after each round |
| The same damage to one store, 1,000 times | Each opened as a consistent earlier state or was reported as damaged |
| Three coordinators on one 900 MB tmpfs, filled 12 times under load | 3,560 acknowledged queries, 0 lost or changed; 3 ended as `disk_full`; 3,074 refusals; writes worked within 0.6 s of space returning |
| First write at another coordinator after the leader is killed (15 runs) | 622 to 817 ms, median 721 |
| The same after SIGSTOP (15 runs) | 603 to 808 ms, median 709 |

The failover runs used a debug build on 32 shared cores at a load average of about 106. The 30 faults caused exactly 30 new terms, so
there was no spurious election. A follower campaigns after 400 ms of lease plus 200 to 400 ms; shorter timeouts were not tried.
