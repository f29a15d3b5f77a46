# Queries that wait for sites

**Problem.** With 300 sites that are each up 99% of the time, all are up for 5% of it, so a final "absent" would hardly exist. A query must collect
sites over days, survive every takeover, and cost nothing meanwhile: 100,000 of them in 200 MB.

## What is stored for a site

| Option | Outcome |
| --- | --- |
| Its task outputs, replayed into a later merge | Rejected. Those of a region's count hold sets of people, which must not reach a disk. |
| One answer for each attempt, and a merge of answers | Rejected. It is a second implementation of verdicts, groups and `combine`. Rows cannot be merged that way at all, because a variant of one site needs the denominators of all others. One withdrawal would also discard every site of that attempt. |
| The merger's finished datasets, with their row batches | Chosen. The sets are already dropped there, and the final answer comes from the ordinary merge. |

A part is valid under a hash of its site's tasks, which name each dataset's version. That one test covers withdrawals, removals, narrowed access and a changed set
of common variants. It also discards a part after a harmless registration, which the contract allows; that site has just been read, so it is probably up.
The hash includes the release, so parts need no stored format.

## Where

| Option | Outcome |
| --- | --- |
| The executor's disk | Rejected. After a takeover, sites that are never up together would have to be up again. |
| Row segments | Rejected. They belong to one executor's attempt, and a successor discards them. |
| The ledger's records, as one compressed frame for each query | Chosen. A record for each site would be 30 million for the target, and the sites of one query compress well together. |

## When a query runs

Polling each query would send 100,000 attempts at a site that is down. Each executor instead has a queue for each site. After three consecutive failures only one
query asks the site every 3 s, and its success releases the rest. Watches share that table. A round has the default timeout, which doubles whenever it is
used up, so a site that is only slow completes too.

A takeover of such a query is only a claim. The crash counter of ordinary queries would fail it after ten takeovers; a panic in a round fails it instead.

## Measured

`benchmarks/waiting_queries.py` on the demo (40 sites, 3 coordinators), with one site paused and no other queries. One run each, of a debug build on a busy machine.

| Queries | Added memory of each coordinator | Their CPU while waiting | Last answer after the site's return |
| --- | --- | --- | --- |
| 10,000 | 82, 51 and 72 MiB | 0.23 cores | 5 s |
| 100,000, after that run | 203, 169 and 204 MiB | 0.72 cores | 48 s, for 169 s of CPU |

The time meets its target of 120 s. The memory is about 200 MB on each coordinator, and three times that in all. Its parts were not measured; every voter has each
running query in its manifest, and the parts pass through the state store's write buffer. The idle CPU is probably the takeover loop and the schedule's
sync, which both walk all running queries. The other users' p99 was not measured.

That script is now `fedvar bench --scenario waiting`, which adds peak load and checks every answer. The scans of running queries are throttled. One run at `648d478f` on `full --scale 0.05` and a busy machine, with
**40,000** counts in 60 s: none was wrong or busy, and the last ended 11 s after the site's return. The others' worst p99 was **541 ms** while the counts arrived, from 5 s after the fault, and 245 ms afterwards.
The three coordinators had 1,706 MiB in all; no valid run without the counts was made, so their share is unknown. A run with 100,000 was stopped after 240 s, while it checked the answers. Another, starved of CPU, was mostly refused, as was its control.

## Not done

The design meant this to replace row leases and the fallback run, by spilling each site's rows. A part is built in memory, so a waiting `records` query is
limited to the row buffer, and larger ordinary ones still stream and still need the fallback. outage-2 and outage-19 were fixed later; see `spilled-rows.md`.
