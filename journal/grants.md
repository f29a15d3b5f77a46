# Grants, leases and the quarantine

## Problem

A site counts a read until it stops working on it. Workers share the cap, and any of them can crash, pause or be cut off
with reads in flight. The coordinator that divides the cap can do the same. The mechanism is in `docs/cap.md`; this page has
the alternatives and the mistakes.

## When a silent worker's permits may move

| Option | Problem |
| --- | --- |
| The leader remembers the last heartbeat, and removes the grant one quarantine later | A grant commit works at any coordinator and is retried across elections. A former leader's removal can commit after the new leader has renewed the lease. It needs a term in the table and a fence for commits of unknown outcome. A new leader must also restart every timer. |
| Commit each renewal | 250 commits a second with 100 workers, for nothing. |
| **Commit a suspension first; time the quarantine from seeing that commit** | Costs 2 s more. |

We built the third. A lease is renewed only after a linearizable read shows no suspension, so every lease began before the
suspension was committed. Any node that has seen the same suspension for a whole quarantine may remove the grant by
compare-and-set. No terms are needed, a stale leader is harmless, and followers time the quarantine too. The other two were
not built.

A grant has two numbers: what the worker may use, and what it may still have at the site. The second falls only on a report
that was taken after the worker applied the grant's revision.

The heartbeat is a long poll, so a change reaches workers without waiting for an interval. With one coordinator on a shared,
loaded machine, a worker had its lease 5 ms after its start. A new site had permits 9 ms after its change was submitted (median of 21;
the slowest took 19 ms).

## Reserve and slack

A pause between the lease check and the write cannot be excluded. A lock around both limits it to one request for each worker
and site. A fixed reserve would cost small caps a third of their permits all the time, so one permit is kept only for a worker that
went silent and was not replaced. The first version dropped reserves with a deleted site, although the site can return while
the worker is still paused. This was found while writing the simulation's pause fault.

A tenth of the cap stays unassigned. Without it, a crash of all readers stops a site for 75 s at the default
`max_read_duration_s`. New readers get half of what is free, so a second crash is covered too (15, then 8 of 300). The price is a
tenth of the reads at a site that is limited by its cap.

## What the kernel does with old requests

One request was written into a partition (an nftables drop in a private network namespace, Linux 7.3), which then healed.

| Socket | Heals after | The request |
| --- | --- | --- |
| Default options, open | 4 s | arrives at 6.7 s |
| Default options, closed | 4 s | arrives at 6.4 s |
| `SO_LINGER` 0, closed | 1 s | never arrives |
| `TCP_USER_TIMEOUT` 3 s | 3.2 s | **arrives at 3.3 s** |
| `TCP_USER_TIMEOUT` 2 s | 1.5 s | arrives at 1.7 s |
| `TCP_USER_TIMEOUT` 2 s | 2.0 to 3.0 s | never arrives |

The first version set the option to the 3 s that the quarantine assumes. That was a wrong guess: the timeout evidently starts later than the write,
at about the first retransmission. It is now 2 s.

## Small rules that the cap needs

- A server can count a request for a moment after its last byte. Reusing the same connection is ordered after that; a new connection is not. A permit whose connection closed therefore waits 100 ms.
- A request that crosses an idle close cannot be told from a reset, and would withhold its permit for a minute. The reader learns the site's idle timeout from the first close, and then closes first.
- A permit that was taken before a long pause must not be written under the next lease. Permits and connections carry an epoch that changes when a renewal comes after the grants could have moved.
- A worker without a lease refuses tasks, even cached ones. At first it kept the last site settings that it had seen, so it could have used an outdated `cache_ttl_s`.

## Simulation

`fedvar-simulation permits` runs the real ledger, grants and permits with three coordinators, four workers and a model site.
turmoil cannot pause a host, so a pause is modelled as a cut-off worker plus one write that arrives late. Real pauses are in the
`cap` tests.

The first 1,000 seeds had no read above a cap, but 119 failed the final check that the site is saturated again. The check was
wrong: at cap 300 it expected 270 reads at the site while about 5% were always in transit. The model now has no transit time
after the faults end, and the threshold is unchanged. That run also showed a weak test: it caught a deliberate defect in only 1 of 6
seeds, probably because constant faults left the cap unsaturated. Most seeds now have few coordinator faults, and some have many long reads.

The same change raised the longest `max_read_duration` from 10 to 15 s, and the time allowed for recovery from 50 to 60 s for every
seed. The recovery check is therefore 10 s looser for the seeds that keep a duration below 10 s. The check for reads above a cap is
unchanged, and still runs at every arrival, before and after the faults end. The time allowed is now 50 s again, plus twice the part
of the read duration above 10 s; seeds 0 to 999 pass with it (2,226,237 site requests).

All 1,000 seeds then passed: 2,205,585 site requests, 57,014 of them at saturation and none above a cap, through 1,798 long worker crashes, 742 crashes
of all workers, 475 power losses of all coordinators, 1,247 requests delivered after a partition, 540 writes after a pause, 811 lowered caps and
1,998 deleted sites. Each seed ended with the site saturated again, unless it had a daily limit. Seeds 1,000 to 1,999 passed too, on later code.

| Deliberate defect | Seeds of 60 with a read above the cap |
| --- | --- |
| No withholding after a reset | 28 |
| A restarted worker reuses its ID | 23 |
| Quarantine without `max_read_duration_s` | 5 |
| Quarantine without the lease | 2 |
| A report from before a grant releases it | 1 |

The short run in CI can miss the last three, so the planner's unit tests pin them.

## Reader groups

A group has `max(3, 8 * workers / sites)` readers, and grows past three only while each keeps 16 permits. Workers get equal
numbers of sites, and a joining worker moves only its own share. Weighting by site size was not built, because every
registration would move groups and empty their caches. `storage.readers_per_site` overrides the size.

## Daily byte limits

A counter at each worker is lost in a crash, and one that is reported afterwards overshoots. The limit is instead granted in
committed installments, like permits. The simulation checks it in a tenth of its seeds.

## Permits follow demand

The whole cap was granted whether or not it was used, so a power loss left 15 of 300 permits for 73 s. A reader now
reports the most permits that it used or waited for in the last 10 s, and gets twice that. The readers together keep a
third of the cap, so a burst starts without a commit.

- Shares move in steps of the least share (34 at a cap of 300), because every change commits the whole table.
- The heartbeat is a long poll of 400 ms. A demand that passes two thirds of the grant is reported by a second heartbeat
  within 20 ms. Abandoning the first one would have lost its renewal of the lease.
- Above the budget, the shares are max-min fair, so a busy reader can have more than an equal part.
- A reader keeps at least 4 permits where the cap allows it, because it cannot hedge with fewer. Caps up to 12 therefore gain nothing.

Readers are spread over failure domains, by default their hosts. With 12 workers and groups of three chosen at random, a
given three workers are all readers of a site with probability 1/220, so one of 200 sites loses all readers more often than not.

## A worker in a crash loop

Each restart got new permits, and each crash put them into quarantine for 73 s. With a crash every 6 s, caps of 2 and 4 were gone after two to four crashes, and 51% of all answers were partial.

| Option | Verdict |
| --- | --- |
| Give the successor its predecessor's permits | The site may still work on the old reads. |
| No permits while the predecessor holds any | The first version of the rule. A successor that never got a permit leaves nothing in quarantine, so every 73 s the loop would get permits again. |
| **No permits until the worker's own uptime reaches the quarantine** | Built. The table counts the crashes at an address, and the worker reports its uptime, so a new leader needs no history. |
| Exclude it wherever *any* live reader has a permit | After a power loss, the first worker to return would serve every site for 73 s. So only workers without a recent crash count, and for caps above 16 they must be at least half of all. |

Where restarted workers must read, the first restart gets what it got before, because a power loss is far more common than a loop. Each further crash halves the share, down to a sixteenth, and the group shrinks
with it. A sole worker at a cap of 300 then still has a permit after 12 crashes within one quarantine.

The price: after one crash in a cluster of three, two workers carry the load for 73 s.

`fedvar bench --scenario crash-loop` at `0a1ebfa1`, with 200 sites, 20 queries/s for 100 s and a crash every 6 s, one run each: none of 1,988 answers was partial with caps of 2 and 4, and none of 1,956 with caps of 4.
The permit simulation passes the new seeds 460,000 to 460,399.
