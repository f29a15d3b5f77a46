# What the quota counts, and the order of pages

## Problem

Five open bugs had two causes. The quota counted the bytes of segments, whatever they held and whatever the disks could take
(guard-6, outage-17, loss-17). Pages were ordered by IDs, whose ledger time lags at a replica and after a recovery (guard-29, guard-32).

## Decisions

| Bug | Fix | Rejected |
| --- | --- | --- |
| guard-6 | A segment records its bytes that no query refers to, and the quota omits them. The audit share still bounds a user's audit records, one segment later. | Releasing the early audit record with its query would rewrite a segment for most large lists. |
| outage-17 | An open segment of rows records the end of each committed batch, so the ledger tells a late batch from a repeated one. A repeated one had also counted twice for its owner. | Committing the batches one at a time was 7 times slower at a round trip of 80 ms. |
| loss-17 | The quota is at most the size that each disk of a reachable majority can hold: its copies and its free space. | Evicting while one of three voters is down would leave one verified copy. The smallest disk as the bound would let one full disk stop the cluster. |
| guard-29 | Audit pages are ordered by time and ID. Segments and blocks already had bounds on both, so no stored format changes. All records of one query now have one time. | Raising the ledger time at a restore expired results early. |
| guard-32 | The same for the audit log. An owner's listing stays in the order of IDs, because the index files of 0.3 have no time. A submission therefore gets its ID before the barrier only if the replica has applied a clock update of the last 1.5 s, by the cluster's wall clock. That bounds the disorder by 0.5 s. | An ID from the wall clock would run ahead of the ledger time after an outage, and expire late or precede a user's removal. |

The expected failure of loss-17 asked for an eviction that another test forbids, so a test of the bounded quota replaces it.

`GET /v1/queries` got `has_more`. A `next_cursor` on every full page would make the clients of 0.3 ask for a page of 0 queries.
