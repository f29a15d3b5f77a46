# A released query's request stays in the quota until its segment is rewritten

**Found by** the tester of the audit record that precedes a query's first task.

**Symptom.** With a quota of 16 MiB, a user who had released nine lists of 1 MB got 429 `quota_exceeded`.

**Cause.** That record is a frame of its own in a segment of queries, and holds the request. A release frees only the query's frame.

**Not fixed.** The record must outlast a query that is never committed, and no index entry has its location. Counting it for no owner would
let one user fill the whole quota. Releasing it after the query's commit would seal and rewrite a segment for most large lists. Nothing is lost, and the rewrite that follows the segment's sealing frees the bytes.

**Test.** `release_frees_the_quota_of_the_request`, which is expected to fail.

It was [fixed later](quota-and-order.md).
