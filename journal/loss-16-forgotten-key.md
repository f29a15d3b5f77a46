# A used idempotency key started a second query after its index was lost

**Found by** the tester who reproduced the known issues.

**Cause.** The keys of a lost index were read from the queries' frames, and a rewrite removes the frame of a released query.
Also, any error in a frame's last field was taken for the absence of a key.

**Fix.** The tombstone of a released query has its key and finish time, and the scan reads the tombstones too. A frame may end
before its key, but not within it.

**Options.** Keys in the audit log would also cover erasures, but add 16 incompressible bytes to each record for 400 days.
A 503 for every unknown key would stop all clients for the retention period.

**Still open.** If every copy of the index is lost, the key of a query is forgotten if that was erased, was released before all
coordinators ran 0.3, or has lost its frame too. In the last case no record of the key exists.
`key_of_an_erased_query_stays_used_without_its_index` is expected to fail.

**Cost.** About 45 bytes in the ledger for each release. The command needs version 3.

**Tests.** `key_of_a_released_query_stays_used_without_its_index` and `frame_can_end_before_its_key_hash`.
