# One record exhausted the workers, failed every site's rows, or used up the timeout

**Found by** the tester of access and input limits.

| Record | Cause | Fix |
| --- | --- | --- |
| 65,000 symbolic ALTs, with CN for 2 million samples | Each pair of an ALT and a sample can give a carrier, and memory was checked only at the record's end. | The product is limited to 2^25 before the first call. |
| An ALT of 40 Mb | The row exceeded a stored chunk, which failed the whole query. | The worker refuses the row, so only its site is incomplete. The coordinator could not tell the site of a summed row. |
| `END` near 2^48 | A region's task visited every window of a shard, here billions. | A selection of over 16,384 windows is one read. |

**Cost.** Such a selection does not use cached windows. A record above the first limit is an error even if few samples are carriers.

**Tests.** `extreme_records.rs`.
