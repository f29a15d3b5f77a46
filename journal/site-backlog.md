# The limit on a saturated site

## Problem

[limits-104](bugs/limits-104-saturated-site.md): one healthy site that could not carry the demand made queries wait for 10 s and end partial.
The read window follows the median site, so it does not see one. The rule for one site began after 1 s of mean latency, admitted at least 32 to 128 queries
at each coordinator whatever the site could carry, and was off for a slow site. A site with a full link counted as slow.

## Design

| Part | Rule | Why |
| --- | --- | --- |
| Signal | A reader reports a backlog if an interactive read has waited 200 ms for a permit or for its body | Only the worker can tell a queue from the site's own latency. The check uses the timer that each read already had. |
| Limit | Open tasks ≤ 8 + the tasks that ended in the last 1 s + 1.5 base latencies | Little's law. It needs no estimate of the capacity, and no gain to tune. It counts at the admission, so it has no lag. The constant makes the coordinators' shares converge. |
| Waiting | 4 s, and 40 ms after a refusal | A cold start and a hang pass without a refusal. A lasting excess is refused quickly. |
| Last resort | A default timeout grows in steps of 1 s, by up to 110 s, while load delays an unfinished site | The signal takes 0.3 s, which at ten times the capacity is 3 s of work, and one query can exceed a small link. |
| A site that ends no task | No limit and no longer timeout below one task in 2 s | Otherwise one trickling link would make the whole federation busy. |

| Option | Outcome |
| --- | --- |
| The worst site's delay as a signal of the read window | Not built. It refuses queries that do not need the site, and the least window holds over 10 s of a small link. |
| A window for each site that follows a delay | Not built. A query would hold slots of some sites while it waits for others, and the delay comes late. |
| The limit without a signal from the workers | Not built. Each burst and each distant site would begin with a slow start from 8 tasks. |
| A busy response at the timeout | Not built. It wastes the work, and a query with an ID cannot be refused. |

## A full link looks like a slow site

The first version passed every test on the model, and **refused nothing on real processes**: at a link of 12 Mbit/s, 913 of 1,695 answers were partial at 60 queries/s,
and 4,983 of 5,984 at 200. We had assumed that a response's head passes the link's queue. It does not, so the site's latency rose, and the site counted as slow.

In a steady state the two cases cannot be told apart, because both obey Little's law. They differ in how they begin, and in what less load does.

| Option | Outcome |
| --- | --- |
| Small responses, or a probe, are still fast | Not built. It holds for a fairly shared link, and not for a first-in, first-out one. |
| The throughput is at its peak | Not built. A reader's peak is the whole link, and its share a third. |
| A congestion window for interactive reads at each worker | Not built. A pause of the worker would throttle every site, on the main path. |
| **A silence at the beginning, and else a trial** | Built. A site that becomes slow at once is silent for about its new latency. Without that, the limit falls to 0.15 s of tasks, and the site is slow if its latency is still raised 4 s later. |

The cost: a site that becomes slow gradually under steady traffic can cause waits and busy responses during that trial. And a full link whose latency no limit lowers in time,
as under a single query that is too large for it, still counts as slow.

## Steps on real processes

`consortium --sites 20 --scale 0.125 --people-scale 0.05`, with `cache_ttl_s` 0 at the largest site, uniform `interactive` for 30 s, three workers. One run each, on a machine
with a load average of 70 to 150, so only the counts mean anything. No answer was wrong, and after the first row none was partial.

| Step | Link, Mbit/s | Offered a second | Complete | Link used |
| --- | --- | --- | --- | --- |
| The limit alone | 12 | 60; 200 | 782; 1,001, and the partial ones above | 96; 100% |
| + silence and trial | 12 | 42; 105; 350 | 645; 743; 792 | 86; 78; 83% |
| + the rate of 4 s as a floor; hedges only for overtaken reads | 8 | 42; 105; 350 | 604; 726; 795 | 100; 100; 93% |
| + the overtaking read must be as large, and 100 ms later | 8 | 30; 75; 250 | 662; 758; 895 | 90; 94; 100% |
| + a limit for variants and one for other targets | 8 | 30; 75; 250 | 777; 1,288; 1,570 | 98; 95; 86% |

That link carries about 25 queries of the mix a second. The last row completes more, because it refuses regions first: at 250 a second, 89 of the answers were regions. The last admitted queries ended 2, 3 and **8 s** after the load,
so ten times the capacity misses the target of 5 s there. With a cap of 16 in place of the link, which carries about 46 a second, 55, 135 and 450 a second gave 1,437, 1,368 and 1,561 complete answers, and ended within 3.4 s.

- **Hedges took a third of a full link** by the bytes for each answer, although they were a tenth of the reads: the largest reads are the slowest there, so those were repeated.
- **The limit oscillated with a period of 8 s.** Variants pass the regions on a shared link. Their completions raised the common limit, the regions filled it, and then variants were refused,
  which saves the link little. The tester's script had 82.5% complete answers, of 85% required. With a limit for each of the two kinds it had 89.5% and 90.9%.

## Hundreds of sites

On `consortium` at full size, the limit alone made things worse in two runs at 400 queries/s.

| Run | Outcome | Change |
| --- | --- | --- |
| 4 to 12% of the CPU stolen | 364 busy responses in the first 7 s, all for a site, beside 22% idle time | The first wait is 4 s, not 2.5 s. The loads of hot blocks no longer count as open tasks. |
| 40 to 68% stolen | 1,053 of 28,000 complete, and all others refused for a site, for 70 s | The limits are off while threads are short and eight sites have a backlog. |

A query needs room at all of its sites. Starved workers hold their permits longer, so every site had a backlog, and the loads of hot blocks, which pass no admission, filled each small limit.
That cause is inferred from the code and the counts; it was not traced, and the changes were made without a further run at that size.

## The read window in a cold start

An overload began once a query had waited 1 s. With the latest query first, that happens in any backlog that lasts 1 s, however small it is. For reads it is now 2 s, a backlog that has fallen by a quarter
begins no overload, and its oldest queries start first. A model with 300 reads a second, and 500 offered for 2 s:

| Rule | Admitted of 800 | Longest |
| --- | --- | --- |
| Before | 568 | 0.6 s |
| 2.5 s | 774 | 2.8 s |
| + no overload while the backlog falls | 800 | 3.1 s |
| + then the oldest first, at 2.5 s or at 2 s | 800 | 2.1 s |

With 2.5 s, a lasting excess of 20% was still waiting after 4 s, which `unreported_queue_is_bounded_at_every_rate_and_ends_with_the_load` forbids.

## Faults and the service's cores

`full --scale 0.02` at 400 queries/s with 50 scans a wave, three workers, on a shared machine. One run each, and no answer was wrong. So short a genome is soon cached, so these runs need fewer permits than at full size.

| Scenario | Busy; partial | p99 |
| --- | --- | --- |
| `power-loss` | 0; 0 | 3.4 s at the loss, and under 1 s after 4 s |
| `worker-killed`; `leader-killed` | 0; 0 | At most 206 and 439 ms in any second |
| `site-slow` | 0; 0 | 3 to 6 s, the site's own latency |
| `site-hung` | 0; only the queries that need it | 3.6 s in the first second, and 159 ms for those after 5 s |

`surge` for 10 s with `--service-cores 2`, which carry about 600 queries a second:

| Offered a second | Complete a second | Partial | Last busy response |
| --- | --- | --- | --- |
| 600 | 610 | 0 | None |
| 1,350 | 550 | 0 | Within 1 s of the end |
| 4,500 | **180; 320 in a second run** | 0 | Within 1 s of the end |

The last row misses 80% of the highest rate, as did `33ed72d2` with 290 a second. The coordinators then take 1.2 of the 2 cores, with a flat profile. The cause was not isolated; refusing 4,200 queries a second on those cores is the likely one.
