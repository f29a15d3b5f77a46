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
| Invalid bytes that are neither a short last frame nor a zeroed sector | Flipped bits anywhere | Chosen at first, and replaced by [filler](#filler). |
| A trailer frame after each sync | Damage to the last batch | It goes with a truncated or removed file. |
| A marker file for each epoch | Empty and older disks | An idle epoch can end in a crash before its holders have written it. |
| A progress file for each process, created before it registers as a holder | Empty and older disks, and truncated or removed files | Chosen. At first it listed the synced length and the last sequence numbers of each file. |

That progress was synced only with each new file, so after a power loss it could list a file that was rightly removed. The holder therefore sent the sequence numbers of what it lacked,
and the surveyor compared them with the checkpoints after its barrier. An epoch that 0.4 opened has no progress files, so the command that opens one says whether to expect them.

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

The wait remains, because the other holder's disk may be a copy that was taken while it ran.

## Filler

With appends, a torn write leaves a short or zeroed end, and so do a truncation and a zeroed sector. Only the unsynced progress told them apart, so a power loss hid that damage. The first design
concluded that only a second sync could help. That holds only while a torn write and damage can leave the same bytes, and the writer can choose what a torn write leaves.

| Option | Verdict |
| --- | --- |
| Sync the progress after each batch | Exact, but doubles the latency of every short query. |
| Sync it beside the batch, as the ledger does | It is then an upper bound, so a power loss under load would put a false gap into the audit log. |
| A checksum in each sector | Needs sectors to be written atomically. The simulation tears writes at any byte. |
| Overwrite filler that an earlier sync made durable | Chosen. An entry that is not intact is torn if it has 16 aligned bytes of filler, and damaged otherwise. |

Three details each closed a case that the first sketch had missed:

- An entry starts with its size under its own checksum. A flipped bit in a frame's size would otherwise extend it into the filler, where it looks torn.
- An entry ends with a block of zeros. A write that ends within the last frame's last block would otherwise leave no filler.
- The progress file lists only names, and is replaced by a rename before a new file counts and before a removal. A missing file or invalid progress is therefore always damage. That deleted the
  write for each batch, and the comparison of sequence numbers, which had missed a removed file whose first batch was committed.

More filler is added by the sync of an earlier entry, so only an entry that exceeds it needs two syncs. The unit tests flip every bit, truncate at every byte, and tear at every byte and every subset of sectors.
A disk that returns a synced sector to its earlier content does not honor `fsync`, and is not noticed.

## Simulation runs

Before that rule changed, 1,325 of 1,326 seeds passed. The one failure is the seed above. After the change, 390 of 390 passed, that seed among them:
240 of `commits`, 42 of `keys`, and 36 each of `queries`, `removals` and `permits`. The shared machine, at a load of 70 to 470, allowed no more, so rare schedules are not covered.
