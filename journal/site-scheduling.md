# Sharing a site between scans and interactive reads

## Problem

Scans can take both of a site's resources: its permits and its link. Reserving permits is not enough. Sixty scan reads of 1 MiB at each of
three readers are 1.5 s of a 1 Gbit/s link.

## What each part gains

The real reader against a model site in virtual time (`scheduling_features` of the example `scheduling` in `fedvar-storage`). Three new readers
with 90 permits each have 200 scan reads of 1 MiB pending, and get 40 interactive reads of 64 KiB a second for 60 s. Latency is 30 ms at the median
and 150 ms at p99, 2% of reads stall for 8 s, and the link is first in, first out. Cells are the interactive p50 / p99 in ms, and the use of the link.

| Variant | 240 Mbit/s | 1 Gbit/s | 10 Gbit/s |
| --- | --- | --- | --- |
| One queue, nothing else | 26,947 / 34,885, full | 5,193 / 13,213, full | 365 / 8,306, 99% |
| All but priority and reserves | 108,361 / 215,031, 99% | 2,684 / 11,758, full | 54 / 248, 98% |
| All but the bulk window | 1,740 / 7,361, full | 612 / 1,562, full | 35 / 152, 70% |
| All but hedging | 79 / 8,049, 78% | 133 / 8,152, full | 34 / 8,001, 70% |
| **All** | 126 / 375, full | 79 / 223, 99% | 34 / 137, 69% |

At 10 Gbit/s the permits are the limit, because stalled reads hold them, and the reserve costs scans 30%. The window without priority can be worse than
neither, because interactive reads then wait behind scans that wait for the window.

`fedvar site` shares its link equally among responses instead. On real sockets at 1 Gbit/s, without stalls, with interactive reads of 256 KiB
(`compare_bulk_window_on_real_sockets`; three alternated runs on a shared machine):

| Bulk window | p50 (ms) | p99 (ms) | Link use |
| --- | --- | --- | --- |
| Off | 414, 411, 412 | 926, 911, 905 | 98% |
| On | 46, 48, 47 | 143, 146, 141 | 96 to 97% |

The site's own p99 is 150 ms, so little is left to gain.

Fair shares: beside 5,000 pending reads of one user, another user's reads take 2,179 / 2,301 ms in one queue, and 31 / 145 ms in rotation.

## The bulk window

A fixed limit on bytes in flight suits one bandwidth, and sites do not declare theirs. The window follows delay instead: it grows while a part ends
within 1.5 times the site's unloaded latency plus 40 ms. The hard part is the unloaded latency, because the readers of a site do not talk to each other.

| Estimate of the unloaded latency | p50 / p99 at 1 Gbit/s | What happened |
| --- | --- | --- |
| Median of the reads that began while this reader had under 1 MiB in flight, with later rises limited | 314 / 779 | We blamed a first estimate from too few samples. |
| The same, with a target of 85 ms until there are 8 samples | 198 / 509 | A trace showed the cause. A reader is that low exactly when the others fill the link, so it takes their queue for latency. The three readers calibrated in turn, to 161, 227 and 265 ms. |
| Rises only after 3 s without a scan backlog, or if latency is over 4 times the target | 81 / 223 | At 240 Mbit/s the first burst passed for a slower site: 484 / 1,222. |
| **The same, and only after 3 s at the smallest window** | 79 / 223 | 126 / 375 at 240 Mbit/s |

Pausing all readers at agreed wall-clock times, as BBR does, would measure it directly. It was not built. The remaining weakness is a reader that starts
in the middle of a scan at a site with 85 to 340 ms of latency: it keeps one or two parts in flight until the scan pauses.

A read holds its share of the window, not its attempt. Otherwise each stalled request would block its bytes for 8 s after its hedge had won.

Batch reads may always have 3 MiB in flight at each reader, where scans can fall to 1 MiB. Beside scans on the model's 1 Gbit/s link, that cut a panel of 500 reads
of 85 kB from 741-990 ms to 558-670 ms, and left the interactive p99 at 200 ms (`measure_link_with_panels`).

The first table's row without the window was measured before hedging began to yield to congestion. Since then its p99 at 1 Gbit/s is 2,470 ms.

## A site that stops answering

Every read that hangs ends in a withheld permit. At peak load all permits would be gone within a second, and the site would stay unusable for up to 90 s after its
recovery. So a reader that gets no responses spends its last quarter on one probe every 4 s. After outages of 3, 45 and 200 s, by hanging or by
resets, the tests find the site in use again within 5 s.

A site that refuses connections needs no circuit breaker. Five attempts take under 0.3 s and hold no permit afterwards, and the next read finds it recovered.
