# New queries shared a damaged chunk

**Found by** the tester of the core, from a lead of the second tester of the result store.

**Symptom.** After a bit flipped in a row chunk of the open segment, later queries of that region were acknowledged, and their rows gave 410.

**Cause.** A query reused a chunk by its digest without reading it.

**Fix.** While a batch is appended, its reused chunks are read at one holder, which is usually the writer. A failure ends the
segment, and the next one gets new chunks. Giving up the sharing would cost disk for every repeated region.

**Cost.** One read, usually from the page cache, and one CRC of each reused chunk for each batch. It was not measured.
Damage after the sharing still takes every query that shares the chunk.

**Test.** `new_query_does_not_share_a_damaged_chunk`.
