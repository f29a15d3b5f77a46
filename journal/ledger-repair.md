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

The last row is a miss: the third coordinator has every write, but nothing proves it. Reporting the last acknowledged log ID, from a file
beside the stores, would. That is not built, so `--force-new-cluster` is the remedy.
