# How a holder of the write-ahead log knows that it has lost something

## Problem

After a restart of the holders, a closing can only use their files. A missing record proves that it was never acknowledged only if one holder of its quorum has all that it synced
([ledger-102](bugs/ledger-102-damaged-write-ahead-log.md)). A false alarm puts a gap into the audit log for good, so an ordinary power loss must not raise one.

## Options

All were judged by argument. The simulation, which fails on any gap, checks the chosen ones against torn writes.

| Evidence | Finds | Verdict |
| --- | --- | --- |
| Any invalid byte | Flipped bits | A power loss under load tears the last write at several holders. |
| Invalid bytes before an intact frame | Flipped bits, except in the last frame | The last frames are the ones that matter, and the pages of one write can persist out of order. |
| Invalid bytes that are neither a short last frame nor a zeroed sector | Flipped bits anywhere | Chosen. |
| A trailer frame after each sync | Damage to the last batch | It goes with a truncated or removed file. |
| A marker file for each epoch | Empty and older disks | An idle epoch can end in a crash before its holders have written it. |
| A progress file for each process, created before it registers as a holder | Empty and older disks, and truncated or removed files | Chosen. It lists the synced length and the last sequence numbers of each file. |

The progress is never synced, so after a power loss it can list a file that was rightly removed. The holder therefore sends the sequence numbers of what it lacks,
and the surveyor compares them with the checkpoints after its barrier. An epoch that 0.4 opened has no progress files, so the command that opens one says whether to expect them.

## Unreadable files

Waiting 60 s for an unreadable sector, as segments do, would stop the cluster for a fault that one intact copy makes harmless ([ledger-105](bugs/ledger-105-unreadable-write-ahead-log.md)).
So the holder answers at once with the rest of the file. Only if a write quorum depends on it does the survey wait, until the sector is readable or counts as lost.
