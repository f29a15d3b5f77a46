# Hedged reads

## Problem

A query waits for the slowest of 40 sites, so its p99 is about each site's 99.975th percentile. One site stalls 2% of its reads for
8 s. A hedge needs its own permit, and a site that is slow throughout may get at most 20% more reads.

## Fixed against adaptive

The real reader against 40 model sites, in virtual time: log-normal latency with a p99 of five times the median, one stalling site, 6,000
queries at 40 a second and 90 permits (`hedging_policies` of the example `scheduling` in `fedvar-storage`). Each cell is the p99 of the slowest
of 40 reads, and the extra reads.

| Policy | All medians 30 ms | Medians 10, 30 and 100 ms | All medians 8 ms |
| --- | --- | --- | --- |
| Off | 8,000 ms, 0% | 8,000 ms, 0% | 8,000 ms, 0% |
| Fixed, 80 ms | 176 ms, 8.2% | 676 ms, 7.6% | 90 ms, 0.1% |
| Adaptive, p95 | 186 ms, 5.3% | 580 ms, 5.3% | 52 ms, 5.0% |
| **Adaptive, p90** | 170 ms, 10.5% | 520 ms, 10.2% | 50 ms, 5.7% |
| Adaptive, p80 | 179 ms, 15.0% | 539 ms, 13.5% | 50 ms, 5.7% |

Where the fixed delay suits the sites, the two are equal. Elsewhere the adaptive one wins. We expected p80 to beat p90, but it
exhausts the budget, and the hedges that it then skips cost more than the earlier ones gain.

Real processes agree for the first column. This is the `demo` federation with `cache_ttl_s` 0 and no stalls, 40 uniform queries a second
for 20 s, three seeds, alternated, on a machine that was shared and heavily loaded. Every answer was right.

| Policy | p50 (ms) | p99 (ms) | Site reads |
| --- | --- | --- | --- |
| Off | 143, 147, 146 | 371, 435, 338 | 94,693 |
| Fixed | 127, 125, 124 | 209, 216, 209 | +8.1% |
| Adaptive | 121, 119, 119 | 222, 187, 221 | +9.8% |

### On an idle machine

The full `peak` federation, with three seeds for each row and the policies alternated (`ablation.md`). `uneven` and `slow-site` ran without scans.

| Measurement | Off | Fixed, 80 ms | Adaptive, p90 |
| --- | --- | --- | --- |
| `peak` (`6315c79`): p99 ms | 444; 462; 454 | 242; 204; 195 | 214; 191; 193 |
| The same: thousands of reads | 106; 104; 105 | 112; 112; 112 | 114; 112; 114 |
| `uneven` (`541b98f`): p99 ms | | 227; 203; 238 | 236; 210; 238 |
| The same: thousands of reads | | 67.6; 67.3; 68.0 | 70.4; 69.8; 70.8 |
| `slow-site` (`541b98f`): hedges among about 2,200 requests to that site | | 134; 167; 144 | 41; 38; 45 |
| The same: p50 ms | | 415; 605; 514 | 393; 432; 359 |
| The same: p99 s | | 6.9; 8.8; 8.2 | 6.3; 6.5; 8.2 |

Hedging more than halves the p99. Without it the p99 is 450 ms and not 8 s, because the coordinator hedges tasks too; with both off, one run without scans gave 8,010 ms.

We expected the adaptive policy to win on `uneven`, as in the model. It did not: the fixed delay is as fast and sends 4% fewer reads. The medians there are 5 to 60 ms,
all below the fixed delay, and the model's reach 100 ms. Adaptive stays the default because it needs no setting, is 2 to 28 ms better on `peak`, and sends a slow site under
a third of the hedges.

## Rules

- The delay is measured to the response's head, so it hardly depends on the size of the read. A body that has begun is hedged only after a gap.
- The delay is at least 1.5 times the median, so a site whose reads all take 2 s stops getting hedges once it has been measured.
- Each first attempt earns 0.15 tokens. The first hedge of a read must leave 6 tokens, so that shortening the ordinary tail never takes the budget from stalls.
- Batch and scan reads start at twice the delay. They need protection only from stalls, and a duplicate costs up to 1 MiB.

In the `slow-site` scenario on the `demo` federation (real processes, 40 queries a second for 25 s, one run each), the site that takes 2 s got 390
reads without hedging, 465 with fixed hedging (+19%) and 410 with adaptive hedging (+5%). All 987 answers of each run were complete and right. The saved tokens
can exceed 20% of a short burst.

## Later changes

**The first second.** In the `peak` benchmark the first second decided the p99. A new reader had 3 tokens, too few for an early hedge
until its 27th read. With 10, the p99 of the slowest of 40 reads in a reader's first second fell from 229 to 173 ms
(`measure_first_second`).

**Saturation.** At first a hedge never waited for a permit, so a saturated site had no protection. Now a late hedge of an
interactive read queues. One reader of the stalling site, p50 / p99 / p99.9 in ms (`measure_stalling_site_near_saturation`):

| Reads/s | Hedges never wait | Late hedges wait |
| --- | --- | --- |
| 350 | 31 / 129 / 184 | 31 / 129 / 186 |
| 400 | 36 / 319 / 2,319 | 38 / 406 / 491 |
| 430 | 75 / 836 / 8,281 | 108 / 936 / 1,020 |
| 460 | 535 / 7,358 / 9,130 | 897 / 2,132 / 2,200 |

The median pays for the tail. A stalled read keeps its permit for 8 s, so three readers supply about 1,200 reads a second at this
site, whatever the policy. This change and the one before it were applied together. The first second has no saturation, and here the initial tokens
affect only the first of 120 seconds.

**A full link.** At 2,000 queries a second the largest sites are limited by their links, and hedges add to that load. Early hedges now stop while the
interactive median exceeds 1.5 times its lowest recent value plus 25 ms. The first table is unchanged by this. Model site, 600 reads a second, p50 / p99 in ms
(`measure_link_near_saturation`):

| Demand on the link | Before | After |
| --- | --- | --- |
| 84% | 37 / 124 | 37 / 124 |
| 91% | 106 / 245 | 66 / 193 |
| 96% | 256 / 428 | 104 / 246 |

## Not done

Connections are not opened ahead of use. On loopback that saves little; over a wide-area link, the first read after 50 idle seconds pays the
TCP and TLS handshakes.

## Spare permits (0.4)

A query waits for the slowest of about 44 reads. In a model of that maximum, a first hedge at the 77th percentile and a second after 0.7 times that delay
give a p99 of about 134 ms, for 1.26 requests a read. The table above shows that an earlier quantile alone loses, because it exhausts the budget. So a
read that needed no hedge now earns more tokens, but only while the reader has more permits than interactive reads in a second. A site that has become
slow earns none of those, and keeps its limit of 20% more reads.

## The base latency (0.5)

On `consortium`, hedges were 4% of the reads of the large sites, where the rule gives 10%. A site counts as congested above 1.5 times its lowest median, and that minimum came from the first 16 responses.
After a burst, those are its fastest. So a site could count as congested for ten minutes, without early hedges and with split reads. The base is now the minimum of a mean over 2 s.

A query waits for its most distant sites, where an earlier hedge gains the most time. They never hedged eagerly, because that needed more permits than reads in a second. From a median of 100 ms, half of the permits being free is now enough.
A hedge stalls as often as a first attempt, so the third one starts at three times the delay instead of four.

Two dependent rounds of 10 reads at a model site with a median of 150 ms, 10 queries a second (`wide_queries_wait_little_for_a_distant_site_or_for_stalled_hedges`):

| Rules | p99 | Requests for a read |
| --- | --- | --- |
| Eager at distant sites and the even intervals, with the biased base | 1,659 ms | 1.04 |
| + the smoothed base | 1,138 ms | 1.25 |

The first two changes were not measured alone. Two rounds of 50 reads at a site that stalls 2% of them have a p99 of 405 ms in both rows. A hedge at the median would gain more at distant sites, but exceeds the 30% that members are told to expect.

While a site has a backlog, only a read that a later one has overtaken is hedged; see [the limit on a saturated site](site-backlog.md).
