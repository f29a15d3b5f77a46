# Read errors deleted intact results, and other errors went unnoticed

**Found by** the two testers of the result store.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 8 s of read errors turned half of all queries into 410. | One failed read before a readable frame counted as a bad sector, and the repair deleted the old file. | A sector is lost only after at least 8 failures over 60 s without a success. Each time, a probe file must be written and read 16 times, and other files must read. The old file is quarantined. |
| A bad sector took its readable neighbors. | A failed block of 16 KiB counted as zeros. | A failed block is read again in sectors. |
| A bad last sector was never repaired. | Without a later frame, the error counted as temporary for ever. | The same rule of 60 s. |
| A file that could not be opened counted as intact. | Only reads marked a copy. | Any error does, except a limit of the process. |
| Removed files never counted as lost. | They were reported as damaged. | They are reported as missing until they return. |
| `lost_segment_count` was 0 after frames were lost. | It counted only segments without a file. | Each holder's ping names its copies with lost ranges. |
| The copies of an emptied holder counted while it answered pings. | The manifest described its former disk. | They count once that process has reported its files. |
| A restart made a damaged copy intact until the scrub reached it. | The mark was in memory only. | The manifest's mark is taken over. |

## Every place that destroys data or declares it lost

| Place | Proof |
| --- | --- |
| `append_frames` overwrites | The copy is neither rewritten nor damaged. The offset is beyond the committed length, or an extra copy gets the same verified frames. |
| `replace_copy` deletes the former copy, or the rename overwrites it | The new file is synced and was read back, and each frame passed its checksum. If it has a lost range, a damaged former file is quarantined. |
| `LocalCopies::open` deletes one of two files of a segment | The other is read and has every frame. Otherwise the file is quarantined. |
| `LocalCopies::open` and `rewrite_copy` delete `partial-*` | No report ever counted such a file. |
| `shrink_copy` leaves out frames | A committed tombstone or erasure, and the segment's audit records are archived. |
| `measure_loss` declares a range lost; the archiver records a gap | Every member that may have a copy has read wrong bytes twice or has a lost sector there, or a holder recorded that before. `run_lost_frame_search` undoes it if a frame turns up; the gap stays. |
| `is_lost` gives 410 for a segment | Every member has reported that it has no file. Nothing is deleted, and a later report undoes it. |
| The inventory deletes an unlisted file | The manifest lacks it after a barrier, and its commit window has closed. |
| The inventory deletes a quarantined file | Its segment has expired, or an erasure requires it. |
| The manifest drops a segment | Its retention has passed, and its audit records are on a majority in audit segments or have expired. |
| `evict_extra_copies` deletes a copy | A majority of other voters is reachable and reports whole copies, and the ledger has checked their states as it unlisted this one. |
| `AdoptIndex` drops keys from the ledger | The index is committed on a majority. |
| Dropping `UploadedChunks` releases rows | No commit that refers to them was proposed, or the ledger has chosen another outcome. |
| `remove_member` | A reachable member has an intact copy, and the import has ended. |
| `declare_member_lost` | The operator's statement. Nothing is deleted. |
| The import drops a query, and then the chunk store | Every member has answered that it lacks the chunk. |

**Options.** Reading quarantined files for each request would recover frames sooner, but a real bad sector can take seconds to
fail. They are read in the background with a doubling interval. A Raft command could record lost ranges, but would not work
during a rolling upgrade.

**Cost.** The queries of a bad sector in the only copy give 503 for over a minute before their 410, as do listings and audit pages
that need them. A quarantined file takes up to one segment's size outside the quota. Each rewrite reads its output once.

**Tests.** `read_errors.rs` of `fedvar-results`, and `copies_of_an_emptied_coordinator_do_not_count_before_it_has_reported_them`.

## A frame returned without its rows

**Found by** the tester of this fix.

**Symptom.** In a segment with releases, a query's frame was unreadable until it counted as lost. After it had returned, its rows
still gave 410, with a `lost_segment_count` of 0.

**Cause.** A repair writes revision 0, so a shrink follows it. That erased the shared chunks to which only the lost frame referred.

**Fix.** A shrink keeps the shared chunks before a lost range, except those of readable, erased queries. The lost frame may have
consulted an erased site, so in a segment with such a site they stay only if a quarantined file of the current revision shows
that the erasure preceded the damage. Otherwise they are left out and recorded as lost, and a returning holder restores them.

**Option.** Always recording them as lost would make the search for lost frames find them in the quarantined file, and repeat
the repair and the shrink for as long as the frame is lost.

**Cost.** Released chunks before a lost range stay until the frame returns or the segment expires. In a segment with both an erased
site and a lost frame, a holder without the quarantined file can repeat its repair at each search, which slows to one an hour.

**Tests.** `frame_of_a_shrunk_segment_returns_with_its_shared_chunks` and
`erasure_removes_the_chunks_of_lost_frames_and_a_returning_holder_restores_those_of_other_sites`.

## A release after an erasure deleted the quarantined file

**Found by** the tester of this fix.

**Cause.** In a segment with an erased site, every rise of the revision counted as an erasure, although releases raise it too.

**Fix.** The segment records the revision of its last erasure of a new site. Only a quarantined file from before that is deleted.
A segment whose erasure version 0.2 applied has no such record, and keeps the earlier rule.

**Test.** `release_after_an_erasure_keeps_the_old_file_of_a_damaged_copy`.
