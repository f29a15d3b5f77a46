# A site sent only 68 to 84% of its byte rate beside small queries

**Found by** an independent tester of 0.4, with three workers, a scan and three small queries a second. One worker reaches 91%. It is the rest of [guard-24](guard-24-share-of-a-finished-reader.md).

**Cause.** The rate is divided like the permits. A reader that reads at least every 0.5 s keeps at least four permits or a third of an equal share, and doubles its request whenever a read waits for the rate.
It uses little of that.

**Fix.** The shares stay as they are, and the scan keeps every reader busy until it ends, so that no share is unused. The coordinator holds the tasks back, and a reader without tasks takes those of another.
A reader has half of its part of the remaining tasks open, which hides the site's latency at first and lets the readers end together. A task of plain files is about a second of the site's rate.

| Build | Share of the rate, at a cap of 40, of 90% that are usable | Scan of 50 MB at 2 MB/s |
| --- | --- | --- |
| Before | 77, 81, 83, 83% | 31 to 33 s |
| Held tasks of 4 to 8 MB | 83, 83, 84, 85, 85, 85%: 90% until the last 10 s, which one task took | 30 to 31 s |
| Held tasks of 1 to 2 MB | 88, 89, 90, 90% | 28 s |

The scan is shorter by as much as the share is larger, so the added boundaries cost few repeated blocks. These runs shared a busy machine.

**The first version made overlapping scans worse,** as its tester showed. Equal tasks share their reads only if they are at one reader at one time, and each scan held and moved its own.
Now a scan sends all of its tasks once a reader reports more scan tasks than its own. Another site's scan has that effect too, and then the share is as before.

| Scans of halves of 40 MB, at 3 MB/s | Bytes read, in files: before | First version | Now |
| --- | --- | --- | --- |
| Six, without a cache | 1.39 | 1.86 to 2.64 | 1.39 |
| Six | 1.31 | 1.67 to 1.83 | 1.27 |
| Two, without a cache | 0.80 | not run | 0.95 |
| Two | 0.75 | not run | 0.76 |

The last column has one run each. A single scan still gets 88 and 90%.

The earlier attempts all looked at the shares:

| Option | Objection |
| --- | --- |
| Shares by measured bytes | A reader needs headroom, or its interactive reads wait for the rate. One permit for each other reader leaves only 85% at a cap of 40. |
| Pass the bytes that a full bucket forfeits to a waiting reader | The credit in transit, about 1 s, exceeds the stated burst of 0.25 s. A loan of future rate is safe, but delays the lender as a moved permit does. |
| One reader for such a site | A crash would put all of the site's permits into quarantine, and the site would have one worker's cache. |

**Cost.** A task that moves is cached at another reader than its own, so a repeated scan can read it again. Two overlapping scans without a cache read 19% more in one run, which was not examined. A cached scan of such a site takes a few more round trips.

**Test.** `every_reader_uses_its_share_of_a_byte_rate_until_a_scan_ends`, `overlapping_scans_send_equal_tasks_to_one_reader_at_once_under_a_byte_rate` and `paced_tasks_leave_a_paused_worker`. They replace an expected failure that asserted the first option's shares.
