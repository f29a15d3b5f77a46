# Admission: who gets the 429

## Problem

Overload must give busy responses and bounded memory, and the admitted queries must still complete. A flooding user must get
those responses, while a burst of a few hundred from one user is served. A slow or hung site is not overload: its answers must stay
complete or partial.

## Design

There is no queue at the coordinator, apart from the wait for a row buffer. A query is admitted or refused before any work, and the
workers order the admitted work by class and user.

- **Memory.** Each class has a budget in units of 64 KiB, 1 GiB in total. Row buffers of large lists have another 512 MiB. They were first part of the
  scan budget, which would have refused one user's 13th `records` scan at a coordinator; such queries now wait, and one user can queue for half of the buffers.
- **Shares** (`query.fair_admission`). A user can hold as much as remains free. A fixed limit for each user would have refused a single client
  with one token on an idle cluster.
- **Lateness** (`query.adaptive_admission`). A memory limit alone admits more than a small cluster finishes in 10 s. The limit therefore shrinks
  while over a quarter of the queries have not finished half of their datasets after 2 s. The median ignores a slow site. A user with over 16 queries
  shrinks only that user's limit.
- **Congested sites** (the same switch). While a site's completed reads average over 1 s, the queries that are expected to read are limited to twice
  its cap. A query is expected to be cached if one in its 64 kb window was answered from memory in the last 20 s. A hung site completes no read, and
  is not congested.

Each part alone, with the real engine and ledger and model workers on a simulated clock (`tests/engine/admission.rs`). These figures and the next were taken with 4,096
interactive units and a congestion threshold of 1 s (see the last item under What failed):

| Load | Without the part | With it |
| --- | --- | --- |
| One user sends 5,000 queries at once, then another 500 | 4,096 and 0 served | 2,048 and 500 served |
| 2,000 users offer 300 queries/s for 40 s to workers that serve 100 | 1,461 complete, 10,539 partial | 4,127 complete, 0 partial |
| The same from one user | 1,461 complete, 7,802 partial | 4,166 complete, 0 partial |
| 200 uncached and 100 cached queries/s for 30 s; one site of three serves 60 | 3,835 complete, 5,165 partial | 4,927 complete, 0 partial, no cached query refused |

On real processes (`peak` at scale 0.25 with one site's cap cut to 3; 400 queries/s for 30 s, 60% hot; one run of each, side by side on a shared machine),
adaptation gave 9,261 complete, 44 partial and 2,752 busy answers for 108,000 reads. Without it there were 9,555 complete and 2,502 partial answers for 184,000 reads.

## What failed

1. **Reacting to single samples.** The first limit fell by a fifth whenever one query took over 1 s, and rose by an eighth of a query for each
   timely one. A cold start on a loaded machine cut it to its minimum, and 66% of 2,000 hot queries/s were refused. It now
   acts on the late fraction of each 250 ms, has a threshold of 2 s (the target during a fault), and recovers by a fifth an interval.
2. **Assuming that overload is at the workers.** At 6,000 mixed queries/s on `peak`, the bottleneck was the links of the two largest sites. The median site
   answered at once, so the limit reacted only weakly: in 15 s there were 14,400 complete answers, 5,400 partial ones and 70,000 busy responses (12,500 complete and
   10,200 partial without adaptation), a goodput of 950 a second against a capacity of about 1,700. Cached queries were refused as well, although they cost those sites
   nothing. A coordinator used 630 MiB. The rule for congested sites came from this run.
3. **Telling a congested site from a slow one by its least latency** was designed and dropped. A task that joins a read in flight ends early even at a slow
   site, and under sustained overload the least latency rises with the queue. A limit of twice the cap needs no such distinction, because a slow site at normal load stays below it.
4. **Too little room for a cold start.** At 10,000 hot queries/s from empty caches (20 s, shared machine), every second after the first two had a p99 of 52 to 317 ms, and a
   coordinator used at most 595 MiB. The first queries took 1.4 s, however, which exceeded both the 4,096 units and the 1 s threshold, and 6,837 were refused. Units were halved
   in size and doubled in number, and the threshold is 1.5 s. In one repeat, the first second had no refusals above 1% and the second still had some; a coordinator used 878 MiB.
   That run then slowed from second 13 and refused 15,981 queries in total, while the machine's load average doubled. Whether other work or the cluster itself caused that was not isolated.

## Admitted queries that timed out

At three times the sustainable load (6,000 queries/s for 20 s from empty caches), about 86 of 93,000 admitted queries ended as partial at their timeout.
The cause was a fair queue. Reads that complete a short read all had one user, so that they would not wait behind their own. But one user has one turn in a rotation
of several hundred, and those reads are 2.5% of all. Waiting hedges had the same fault.

| Step, one run each | Partial answers |
| --- | --- |
| Before | 86 |
| Follow-up reads get every second turn for memory | 4 |
| + the oldest query gets every second turn for a job | 2 |
| + follow-up reads and hedges precede the rotation for permits | 1; 7 on a second seed |
| + a site is congested from 1 s instead of 1.5 s | 9; 6; 2 |
| + the oldest read gets every second turn for memory | 0; 0, with 3% more complete answers |

The lower threshold was a wrong guess: we took the rest for the queue of the first seconds. It stays, because the cold start of 10,000 hot queries/s, for which it had been raised, now takes 0.4 s.
A trace of every wait above 3 s showed waits of 8 s throughout the run, always for the same few users. A rotation took 2 s, and a user who happened to have four reads queued needed four rotations.

## Plans that cannot meet their timeout

A plan is refused if its bytes need longer than its timeout at 2.5 GB/s a site, or at 600 MB/s for each decoding thread that the workers report. Both
rates are optimistic, so the refusal errs towards running the query. Plans of under a second are never refused, because a cache may hold them, and
an `exists` region counts only its first read.

## Budgets

Budgets of variants and rows are token buckets in each coordinator's memory. Replicating them would add per-user state to every commit, and they
bound bulk extraction, for which a factor of the number of coordinators does not matter much.

The limits on CPU and the shares have since changed; see `overload.md` and `floods.md`.

## A surge

The limit on lateness needs 2 s to see its first late query. At 12 times the capacity, that is 24 s of work, so admitted queries were partial (outage-22). By Little's law, a new query waits for
the backlog divided by the rate of completion, and both are known at once. So the backlog may hold only as many queries as ended in the last 4 s.

The backlog counts a query until half of its datasets have ended, so that a slow site is no overload. After an idle time the measured rate is 0, and a burst of 500 looks like a surge. The rule therefore applies only once
the backlog has stood for 0.75 s. That wait bounds what it can do: the queries of those 0.75 s must fit the timeout, which holds up to 13 times the capacity. While CPU is short, the wait is 0.5 s; with 0.25 s, light users were refused before their first query had ended. Paced queries do not count, because they wait for a turn and not for the workers.

`fedvar bench --scenario surge --service-cores 4 --rate 1000` at `0a1ebfa1`, on `full --scale 0.25`, one run each. The rate of 1,000 was a wrong guess of the highest one: a query took 9 ms of CPU, and about 700 a second
were admitted. So the factors 3 and 10 were really about 4 and 14.

| Surge of 10 s | Admitted | Partial | p99 of admitted cached queries | Last busy response |
| --- | --- | --- | --- | --- |
| 3,000/s | 7,035 | 0 | **2,986 ms** | within 1 s of the end |
| 10,000/s | 10,164 | **576**, all sent in the first 4 s | **over 10 s** | **within 3 s** |

The second run admitted about 4,300 queries in its first second, which is the 0.5 s before the rule applies. A guess at the latency of cached queries: each limit falls from what is running by 5% in 50 ms, so the
first backlog stays for seconds, and cached queries share its queues. Not tried: to start from the recent completions at once while CPU is short, and to count cached queries too. The flood's run did not end within
its 120 s, start included, so its target is unmeasured.

## A window, since 0.4

Every limit above begins high and falls when a delay appears, so it has admitted seconds of work before it acts.

| Option | Outcome |
| --- | --- |
| A token bucket at the measured completion rate | Not built. After an idle time that rate is the offered one, not the capacity, and an error of 10% grows into a queue without bound. |
| Limits that fall faster | Not built. The first backlog is admitted before any signal. |
| **A window of running queries that begins small** | Built. A query starts when another ends, so the admitted rate is the completion rate, with no estimate. |

A burst must still be served, so further queries wait. The latest starts first: in an overload the older ones are refused anyway, and the admitted ones have not waited.
A query leaves the window after 0.5 s, or a hung site would fill it. The window replaced the limit on machines and the CPU's backlog.

A window that doubled in 120 ms outran its signal, and gave a p99 of 287 ms in the engine's model of a surge; 300 ms gives under 200 ms.
The limits on reads are now checked before a query's first task, so one that needs none is not refused, and the check takes no time for each dataset.

With a fixed 0.5 s, the window leaked. Once queues made every query slower than that, it admitted twice its size each second whatever was completed. The time now
grows by eight queue delays, and falls slowly. After an overload, the window also no longer jumps back to its initial size.

**That did not end the standing queue that led to it.** `interactive` at 6,000/s on `full`, 15 s from cold on an idle machine, three seeds:

| Commit | Latency |
| --- | --- |
| 0.3 | p50 52, 150 and 41 ms; 6% busy in the first run |
| `fbe40fb6`, with the leak | p50 3,705, 2,095 and 25 ms |
| `2a912eca` | p99 10.5, 1.7 and 1.1 s; the first run had a p50 of **3.4 s and no busy response** |

It was not reproduced on a shared machine, where the same load gives busy responses. A guess: the queue is one that no delay signal shows, so the window grows and only the backlog's 4 s bound it. Those queries then
hold the driver's 4,000 connections to a coordinator, and cached ones wait in the driver. Sampling `fedvar_query_window_size` and `fedvar_query_duration_seconds` in that run would decide it.

`fedvar bench --scenario surge --service-cores 4 --duration-s 21` on `full --scale 0.05`, one run each. Builds shared those cores, so the highest rate was 500 to 600 a second, and cached queries had a p99 of 250 to 530 ms before the surge.

| Surge of 10 s | Admitted | Partial | Admitted cached queries in the surge, p99 | Last busy response |
| --- | --- | --- | --- | --- |
| 1,800/s, before the fix of the leak | 5,129 | 0 | **1,479 ms** | within 1 s of the end |
| 5,000/s | 6,246 | 0 | **1,104 ms** | within 1 s of the end |

The target of 200 ms is missed; the cached median of the whole runs was 106 and 85 ms. The likely cause, not isolated: three coordinators each count the same four cores, so the initial windows hold 0.4 s of work, and the smallest 0.2 s.
Not tried: a smaller window while few queries run, which would slow a burst, and a priority for cached tasks at the workers.

## A second window, for reads

**The standing queue above was not in the engine.** Samples of a bad run on the idle machine showed queries of 20 to 60 ms, a queue delay of 1 to 20 ms and idle cores, while
clients waited for 3 to 9 s. The load driver's one sender thread was 60 to 100% busy, and is the likely cause. We first blamed the service, and built the window below before we had those samples.
It stays for its own evidence: lower caps, and 300 sites, give a standing queue that is in the engine.

| Flaw | Change |
| --- | --- |
| No signal saw the workers' queues for permits, read memory or decoding. With every cap at 6, the queue delay was 1 to 4 ms while 827 answers were partial. | The *read delay*: the mean latency of the tasks that read a site, less 1.5 times its base, at the median site. A second window follows it. |
| The limits on lateness and backlog counted a query as timely once half of its datasets had ended, which probes make true at once. | Both limits are deleted, and so is the one for each user. |
| Absent variants mark a 64 kb window as cached, so its regions bypassed every limit on reads in a cold start. | Each query with tasks takes a slot. One that is expected to be cached may fill the window to twice its size. |
| An excess of 20% fills the backlog slowly, so queries waited for 3.5 s without an overload. | A wait of 1 s begins one, as in CoDel. |
| The initial window counted queries, which have up to thousands of tasks. | A query counts once for each 64 tasks. A wait for threads stops the growth, because it shows earlier. |

Both windows change in proportion to the distance from their target, as in LEDBAT.

| Option | Outcome |
| --- | --- |
| The read delay as a further signal of the one window | Not built. It would refuse cached queries for a queue of reads. |
| A limit without waiters | Not built. It would refuse a burst. |
| Workers report each of their queues | Not built. It changes the protocol, and misses the next queue. |
| Only uncached queries take a slot | Built first. It changed nothing with caps of 6 (1,068 partial), which showed the wrong predictions. |
| A base of at most 1 s, or no factor of 1.5 | Each made the window collapse at a site whose reads take 2 s. `reader_with_a_long_queue_at_a_congested_site_gets_fewer_tasks` found it. |

On the paused clock, with workers that serve 500 queries a second from a queue that no ping reports, 600 to 5,000 a second now give the whole capacity, at about 0.3 s from the third second on.
The old limits admitted 1,200 of a possible 2,000 at 600 a second. Wrongly predicted queries took 6.1 s, and now take 0.3 s.

`interactive --only-hits` for 12 s from cold on `consortium --scale 0.03`, on 24 cores of a shared machine, one run each. Other load differed between the runs.

| Rate | Build | Complete | Partial | Busy | Latency |
| --- | --- | --- | --- | --- | --- |
| 400/s | Before | 4,638 | 4 | 233, to the end | p50 1,670 ms; a mean of 2.4 to 2.9 s at the end |
| 400/s | Both windows | 4,354 | 0 | **521**, all in the first 6 s | p50 348 ms; a mean of 0.35 to 0.4 s at the end |
| 1,000/s | Both windows, without weights | 1,839 | 430 | 9,810 | |
| 1,000/s | Both windows | 7,164 | 0 | 4,915 | |
| 400/s, no idle core | Before | 487 | 1,626 | 2,762 | |
| 400/s, no idle core | Both windows | 406 | **164** | 4,305 | |

So a cold start near the highest rate gets more busy responses, and ends sooner. With caps of 10 on `full --scale 0.05` at 900/s, the new build refused 4,654 and the old 1,182, but other load
starved the CPU in both runs, so that pair decides nothing.

### What remains

- **A surge on 4 cores misses 200 ms.** At 3,600/s, admitted cached queries had a p99 of 620 to 655 ms, and 742 ms before; none was partial, and the last busy response came within 1 s of the end.
  The time is in probes and commits, not in the wait for a slot: the windows of three coordinators keep more queries than four shared cores need. A target of 4 or 2 ms with a least
  window of 16 gave 400 and 365 ms. We did not adopt it, because it also misses, and its cost in throughput on 32 cores is unmeasured.
- **Partial answers on a starved machine**, as in the last row.
- **A query with a `wait` under 1 s** takes its slot before its probes, so it counts once whatever its tasks.
- **The collapse of [the log's journal](write-ahead-log.md) did not recur** in these runs, at load averages of up to 115. By the code, an append's timeout grows to 1.15 s on failures alone, and only the fallback
  through Raft, with its survey for each key, extends it further. That fallback was neither provoked nor changed.
