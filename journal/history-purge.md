# Removing replaced values from the ledger's files

## Problem

fjall and the Raft log keep a deleted value for an unbounded time. An erased site's rows and events stayed there ([ledger-104](bugs/ledger-104-erasure-leaves-data.md)),
and so would the registration records that the upgrade to 0.5 replaces.

## Options

All were judged by argument.

| Option | Verdict |
| --- | --- |
| Keep parts and events in segments, which have erasures | Moves two formats, and helps neither the directories of 0.4 nor the catalog. |
| Encrypt each site's records, and delete the key | The key would be in the same files. |
| fjall's flush and major compaction | The journal that has the value stays until fjall rotates it, and nothing shows when the last file is gone. |
| Copy the state in the state machine, as after the import of 0.1 | Every member would stop applying at the same time, for as long as a copy of the whole state takes. |
| Copy a snapshot of the state in the background, and record the batches that are applied meanwhile | Chosen. The state machine waits only for those batches and one sync. |

## Protocol

The replicated state has the log index of the last request, and each log store has the last one that its disk has fulfilled. So a member that was down, or returns on an older disk, purges by itself,
and requests that arrive during a purge merge. A member copies the state, writes a new checkpoint, purges its log up to the request, copies the log, and waits until the former stores are gone.

A large catalog change is staged as a blob, which outlives its row by up to five minutes so that a proposer can retry. Removing it early could fail such a retry,
so its removal requests another purge instead.

The end of an erasure is a command too. Deriving it from the members' reports would list the site again whenever one of them is down, or has a later purge to do.

## Measurements

With a small catalog on three coordinators, in a debug build on a busy machine, an erasure took 3.2 to 4.2 s in three runs, against 0.2 to 0.4 s in 0.4. The slowest catalog change meanwhile took 59 to 132 ms, against 45 to 53 ms.
A member appends nothing while it replaces its log, so the members do that in turn. A large state was not measured.

Real processes lost their unsynced writes at a random sync of a purge or of the load, 40 times at a sole coordinator and 8 times in a cluster of three. All of about 62,000 acknowledged queries and changes stayed,
each erasure ended, and no audit page had a gap.
