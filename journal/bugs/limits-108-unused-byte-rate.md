# A site sends only 68 to 84% of its byte rate beside small queries

**Found by** an independent tester of 0.4, with three workers, a scan and three small queries a second. One worker reaches 91%. It is the rest of [guard-24](guard-24-share-of-a-finished-reader.md).

**Cause.** The rate is divided like the permits. A reader that reads at least every 0.5 s keeps at least four permits or a third of an equal share, and doubles its request whenever a read waits for the rate.
It uses little of that.

**Not fixed.** No answer is wrong, and a scan takes up to 1.4 times as long. These were considered, and not built:

| Option | Objection |
| --- | --- |
| Shares by measured bytes | A reader needs headroom, or its interactive reads wait for the rate. With twice its use, small queries that take a tenth of the rate still leave a tenth unused. |
| Let a reader save its share for seconds | The site would get bursts above the stated 0.25 s. |
| One reader for such a site | A crash would put all of the site's permits into quarantine, and the site would have one worker's cache. |

**Test.** `reader_with_a_low_demand_yields_its_share_of_a_byte_rate` is expected to fail.

**A design that remains to be tried.** Each heartbeat reports the bytes that a reader's full bucket has forfeited, and the leader adds them to the bucket of a reader that waits. Shares and headroom then stay as they are.
It needs a new message, and a bound on the credit in transit, so that the burst stays within 0.25 s. Finer shares alone cannot reach 87% at a cap of 40: one permit for each other reader leaves 85%.
