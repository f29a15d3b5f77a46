# New queries shared a damaged chunk

**Found by** the tester of the core, from a lead of the second tester of the result store.

**Symptom.** After a bit flipped in a row chunk of the open segment, later queries of that region were acknowledged, and their rows gave 410.

**Cause.** A query reused a chunk by its digest without reading it.

**Fix.** While a batch is appended, its reused chunks are read at one holder, which is usually the writer. A failure ends the
segment, and the next one gets new chunks. Giving up the sharing would cost disk for every repeated region.

**Cost.** One read, usually from the page cache, and one CRC of each reused chunk for each batch. It was not measured.
Damage after the sharing still takes every query that shares the chunk.

**Test.** `new_query_does_not_share_a_damaged_chunk`.

## Slow reads ended a segment for each query

**Found by** the tester of this fix.

**Symptom.** With reads of 400 ms and fast syncs, 100 queries of one region made 101 segments, and their median rose from 19 to 245 ms.

**Cause.** The read of the reused chunks has the timeout of an append, and each timeout ended the segment.

**Fix.** After a failed read, the writer reuses no chunk of an earlier batch for 1 s. That time doubles with each consecutive
failure, up to 10 minutes. A longer timeout would make every such query wait for the slow read.

**Cost.** During that time, each batch stores its own chunks. Each failure still ends one segment.

**Test.** `failing_reads_of_shared_chunks_do_not_end_a_segment_for_each_query`.
