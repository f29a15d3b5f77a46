# Repair of the ledger

## Problem

Damage to a state set the log and the vote aside too. With one flipped bit at each of two coordinators, a stale third one led, and
acknowledged writes were lost. [Recovery faults](recovery-faults.md) has the tests. Each option below was rejected by argument.

## Options

| Need | Chosen | Rejected |
| --- | --- | --- |
| A damaged state | A local checkpoint and the log, and then a peer's state | Peers only: the intact peer can end before the purged log starts. |
| A hung disk | Withdraw from Raft, if the others are a quorum | Ending the session: a shared stall would restart every voter. |
| Dataset identity | Catalog versions with random steps | Versions from the clock, which can be wrong; a second ID in every task and cache key. |
| A worker's address | The worker asks a coordinator to call it back | Pinning its ID in the handshake, which does not tell the worker that it is not ready. |

## A wrong guess

The first version trusted an intact state when the log was lost, and took a silently shortened journal for an older copy. An independent
check lost acknowledged writes in both ways. Each store now records its progress in a separate file.

## Results

Real processes at 3e6a8d2, two trials each. Two of three coordinators were damaged at different offsets.

| Damage | Third coordinator | Result |
| --- | --- | --- |
| A flipped bit in the state | Stale | Recovered |
| A flipped bit in the log | Stale | Recovered |
| A zeroed block in both | Stale | 503 |
| A flipped bit in the log, and the state's unsynced end lost | Stale | 503 |
| A flipped bit in both | Current | 503 |

The last row was a miss: the third coordinator had every write, but nothing proved it.

## Proving that the survivor is current

A committed entry was acknowledged by a majority, and the last log ID of each of them has been at least that entry's ever since. So if no
majority can have been ahead of the best remaining log, that log holds every committed entry. A damaged voter therefore needs an *upper* bound
on what it acknowledged. The progress files are lower bounds, for which an old version is harmless; an old upper bound would lose writes.

| Option | Verdict |
| --- | --- |
| A file with the last log ID, synced before each acknowledgement | Rejected. It doubles the syncs of every commit. |
| A synced reservation some entries ahead | Rejected. No survivor ever reaches it. |
| Salvage the entries behind the damage, and merge those of two voters | [Added later](bugs/outage-21-damaged-majority.md), for a stale third voter. It needs this bound too. |
| The same file without a sync, trusted within one boot or after a clean shutdown | Chosen. It costs one `pwrite` for each sync of the log, and one sync at each start and stop. |

The file also holds the vote and the cluster ID. Until a repaired node has caught up, it keeps reporting the end of its lost log, so that a second
loss cannot lower the bound. Ignoring lost entries that only advance the clock was rejected: a silent non-voter may have applied them.

| Case | Result |
| --- | --- |
| Real processes, a flipped bit in the log and the state of two, the third current | Recovered; 503 without the file |
| The same with a stale third | 503 that names `--force-new-cluster`; 404 for an acknowledged query if the comparison is removed |
| 400 simulated clusters of 3 or 5, killed at a random instant under writes, half with an isolated node; a majority then loses logs and states | 359 recovered with every acknowledged write, and 41 refused |
| Every voter loses its log and keeps its state | Recovered. This gave 503 before, because the cluster ID was only in the logs. |

A power loss together with damage to both stores of a majority still gives 503.

**A fault that seed 1049 of the simulation found.** A removed coordinator lost its log in a power loss, and with it the cluster ID. Adding it again
was refused, because it seemed to hold another cluster. The cluster ID now counts also from a position of an earlier boot.

**Emptied first peers.** A cluster that began with `--peers A,B,C` may grow to five. If A, B and C were then emptied, they knew only each other
and created an empty cluster, where a majority of empty disks must give 503. Requiring every voter in `--peers` would need a restart for each added one.
Instead, a node listens for 0.6 s before it creates a cluster, and asks the coordinators that have called it. This needs one of them to be running and reachable.

## A hung disk

The first test hung only the ledger, in simulated time. With the result segments hung too, the append timeout mattered: it follows a holder's
recent latency, up to 10 s. After appends of 3.5 s, a hang cost 7.2 s. The limit is now 4 s, so a disk that needs longer for every append stores nothing.
Reads also asked the hung holder first, for 100 ms each; they now prefer holders that complete writes.

| What hangs | Others write and read again after |
| --- | --- |
| The leader's ledger, with or without its segments (simulated time) | 2.6 to 2.9 s |
| A follower's disk, or only the segments (simulated time) | Up to 1.0 s |
| A whole disk after slow appends (simulated time) | 4.0 s |
| The leader's whole disk (real processes, debug build, 32 shared cores at a load average of 30 to 40; 4 trials) | 2.8 to 3.4 s |
| A follower's (2 trials) | 0.1 and 0.3 s |

A wrong guess: blocking only `fsync` seemed to be a hung disk. It cost 0.3 to 0.6 s, because the followers commit and the leader applies without a sync.
The injected fault now blocks writes too.
