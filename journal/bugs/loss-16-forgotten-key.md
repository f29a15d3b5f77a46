# A used idempotency key started a second query after its index was lost

**Found by** the tester who reproduced the known issues.

**Cause.** The keys of a lost index were read from the queries' frames, and a rewrite removes the frame of a released query.
Also, any error in a frame's last field was taken for the absence of a key.

**Fix.** The tombstone of a released query has its key and finish time, and the scan reads the tombstones too. A frame may end
before its key, but not within it.

**Options.** Keys in the audit log would also cover erasures, but add 16 incompressible bytes to each record for 400 days.
A 503 for every unknown key would stop all clients for the retention period.

**Cost.** About 45 bytes in the ledger for each release. The command needs version 3.

**Tests.** `key_of_a_released_query_stays_used_without_its_index` and `frame_can_end_before_its_key_hash`.

## The keys of erased and lost queries

**Cause.** Apart from the index, only the query's own frame had such a key.

**Fix.** Before it writes an index, the leader writes the generation's keys as one frame to a segment of rows. No release or erasure
removes that frame, and the scan reads it too.

**Options.** A frame for each key beside its query would leave one erased range for each query in memory. Tombstones would put the
keys of nearly all queries into the ledger at an erasure.

**Cost.** About 20 bytes of the quota for each key. Indexes that version 0.2 wrote have no list.

**Limit.** If the index, the list and the frame are all gone at every coordinator, a used key and a new one look the same. The only
alternative is to refuse every key until the retention ends.

**Tests.** `key_of_an_erased_query_stays_used_without_its_index` and `key_of_a_lost_query_stays_used_without_its_index`.
