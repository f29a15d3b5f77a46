# A changed file or sheet answered again

Found by two independent testers of 0.4. Each case gave "absent" for a variant of a replaced file, or counted from an edited sheet.

| Case | Cause | Fix |
| --- | --- | --- |
| After a refused registration with a withdrawal, or a worker's restart | Only the reader's memory had the change, by dataset version. | The reader reports it, and a coordinator commits `has_changed_file`. Withdrawals keep the mark, and each reader then confirms all files once. |
| The new variant lay beyond the file's registered records | A query confirmed only the files whose extent it overlapped. | A file counts up to the adjacent shard of the same people and call set, or else on its whole contig. |
| An edit kept the sheet's size, and an outage followed | Another hash was no denial, and the cached sheet stayed. | A lasting mismatch of a checksum is a change, for a sheet and for a summary's trailer. |

Confirming every file of a dataset would have been simpler, but costs a request for each of a biobank's thousands of shards in each `cache_ttl_s`. A file
without a record or a target on the contig covers nothing there, so it supports no "absent".

The mark is not cleared when the file is restored. Clearing would need every reader's agreement, and could race with the next report. It stays until a registration is accepted,
and costs one request for each file when a reader loads the dataset. A dataset's summary or a sole file needs no mark, because every query confirms it.

Other costs: the mark is one commit of the dataset's entry, which purges its cached data. A query near the end of a contig, or between sparse records, confirms more files than before, at most once in `cache_ttl_s`.

What remains: a worker that dies within the milliseconds before its report is committed forgets the change, until a read or the recheck finds it.

## A neighbor that is no shard

A tester of 0.5 showed the second case again. Any file of the same people bounded a file, also the patient's indel file with one record, and sites-only files all have the same people.
Now only shards bound each other: files of at least 1 MiB on the contig, or more than four of the same people and kind. Every other file is confirmed on its whole contig,
which costs a query up to three more requests for a person's files, and one for each small sites-only file, once in `cache_ttl_s`.

**Tests.** `tests/datasets/test_known_changes.py`, `test_file_is_confirmed_beyond_its_last_record` and `test_outage_restores_no_sheet_that_changed_without_changing_its_size`.
