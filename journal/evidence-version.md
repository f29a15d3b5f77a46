# Old versions stop at the boundary

## Problem

Version 0.3 repaired the data of 0.2 inside the query path: it scanned Calls pages for clusters, derived mates from Keys pages, and respelled rows.
Eight known issues were the limits of those repairs. Mixed clusters had also given wrong answers, and CI compiled 0.2 to test them.

## Decision

Each summary, file entry and dataset stores an evidence version. Older data keeps its hits and is unverified, so a miss is inconclusive. Deleting the
repairs and the readers of summaries 1 and 2 removed 2,836 lines and added 544.

| Stored data | Decoder |
| --- | --- |
| Catalog entries, ledger commands, backups, descriptions | They already had field names. Private copies would only duplicate them, so archives that 0.2 and 0.3 wrote guard them. |
| Registration records 2 and 3 | Frozen, and converted to record 4, which has field names. Their measurements are dropped, because they are outdated. |
| Heads 3 and 4, and the Files page | Frozen, and converted by field names. |
| The update state of summary 4 | None. A rebuild reads every file, and the description has the withdrawals. |

A record of version 3 does not prove evidence of 0.3, because 0.3 could register a summary 3. The missing file identities of a dataset's summary, and
the missing classification of a file, tell them apart.

## What stayed

- The plan was to delete the command version. Without it, 0.3 would open a later ledger and silently ignore its new settings, so it stays as a marker.
  For the same reason, backups are version 3 with an unchanged encoding.
- The greeting keeps `min_protocol_version`, without which 0.3 cannot decode it and log the cause of its refusal. With the real 0.3, both sides logged
  the refusal, and 0.3 exited on an upgraded directory.

## A wrong guess

One repair was no matter of accuracy. It hid a withdrawn person's line without GT in summary 3, so deleting it showed that line again. Workers now remove
all uncounted evidence from the answers of such a summary once anybody is withdrawn, which also covers its sites-only files.

## Data that is in no frequency

The carriers of 0.2 and of `trust_index` are counted as off target, and everybody else as missing. Every frequency already leaves both out, so no merge
changed. The structural ALTs of summary 3 are respelled and counted: marking them as uncounted needed the same pass over its rows.

## Open

- The service does not read a dataset again that has summaries of single files or targets for each file, or that 0.1 registered.
- Summary 3 has no file identities, so its files can enter a second dataset.
