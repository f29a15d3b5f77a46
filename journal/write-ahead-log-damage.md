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

The progress is synced only with each new file, so after a power loss it can list a file that was rightly removed. The holder therefore sends the sequence numbers of what it lacks,
and the surveyor compares them with the checkpoints after its barrier. An epoch that 0.4 opened has no progress files, so the command that opens one says whether to expect them.

## Unreadable files

The holder answers at once with the rest of an unreadable file ([ledger-105](bugs/ledger-105-unreadable-write-ahead-log.md)). My first rule waited for that file only if a whole write quorum
had reported damage, so that one bad sector cost no time. That was wrong. The simulation (`removals`, seed 1000005, the sixth with the new fault) gave 404 for an acknowledged query after
a power loss, damage to one holder's files, and brief read errors at the other. The trace does not say which damage was drawn. A truncated or removed file explains it: the unsynced progress was gone with
the power, so only one holder reported anything. A unit test reproduces that. 0.4 would have waited for the read errors to end.

| Option | Verdict |
| --- | --- |
| Sync the progress with each batch | Doubles the syncs of every short query. |
| Skip the wait if the other holders' progress is from the same boot | Exact, but a restart of several coordinators at once is usually a power loss. |
| Await any unreadable file for 60 s, as for segments and the ledger | Chosen. After that it is skipped unless a write quorum depends on it, even if the whole disk fails. |

A file that is truncated after a power loss, beside one that stays unreadable or is damaged, still loses the queries of the last half second silently.

## Simulation runs

Before that rule changed, 1,325 of 1,326 seeds passed. The one failure is the seed above. After the change, 390 of 390 passed, that seed among them:
240 of `commits`, 42 of `keys`, and 36 each of `queries`, `removals` and `permits`. The shared machine, at a load of 70 to 470, allowed no more, so rare schedules are not covered.
