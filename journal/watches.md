# Watches

**Problem.** A researcher must learn when a site gains a carrier. The targets are 100,000 watched variants, a registration every 5 s, events within 60 s,
and exactly one event for each rise, under kills and elections.

Version 0.5 changed the fingerprints and the division of lists: see [what a watch's counts rest on](watch-inputs.md).

## Where the state lives

| Option | Outcome |
| --- | --- |
| The catalog | Rejected. Every change makes a catalog version, which drops compiled scopes and fails the next barrier of every query. It is also cloned and held in memory. |
| Waiting queries, one for each watch | Rejected. A waiting query ends when every site has answered once, and 100,000 running queries are scanned by each takeover check. |
| A table of records in the ledger's state store | Chosen. It needs one command: writes that apply if some values still have given hashes. Snapshots and repairs already copy every table. |

## Exactly one event

A count and its event are one transaction, which expects the owner's commit counter and the watch's status. A deposed leader, a repeated proposal and a deletion
all fail one of the two. The counter only rises, so there is no ABA. The evaluator reads the stored counts before its barrier, so its catalog is at least as new as
theirs; in the other order, an older count could overwrite a newer one, and the next evaluation would report the same rise again.

The first design had one record for each owner that creation and evaluation both expected. A script that creates 10,000 watches would then have starved their
evaluation, so the two now expect different records.

## What is evaluated

| Option | Outcome |
| --- | --- |
| Store each watch's evaluated version of each site | Rejected: 100,000 writes for each registration. |
| One global mark for each site | Rejected. One owner without access, or with a failing watch, would hold it back for ever. |
| A fingerprint of each site for each owner, stored every 10 minutes | Chosen. A registration that changes no count writes nothing. A new leader repeats up to 10 minutes of evaluations, which is harmless. |

An owner's single variants with equal options are one list query for all due datasets.

The unit of change was first the site, because events are by site. A site of `consortium` has up to hundreds of datasets, so one registration read all of them.
Counts are now stored by dataset, and an event compares their sums.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does an owner know which datasets changed? | In memory, the site's version at its last evaluation, shared among owners. A new leader reads a changed site whole once. | A stored version for each dataset: about 60 kB for each owner with 3,000 datasets. Comparing with one stored catalog version: a restore numbers versions again. |
| A list has only totals for its entries. How are they divided? | If several datasets have a hit, either those datasets or the entries with a carrier are asked again, whichever are fewer. | One query for each dataset: most watched variants have no carrier. |
| Which watches does a declaration affect? | Those with `people`, in the datasets that have the column | Only those that name it: a column's type changes how the others are generalized. |

Evaluations bypass the budget, the quota and the list of recent queries, but not admission or the audit log. Submitting and releasing ordinary queries was
the simpler option, but costs two more commits each, and a user with 10,000 watched variants would use up the hourly budget without sending a request.

## Under load

`fedvar bench --scenario follow-up` opens a dataset to the watches' owners every 5 s, and checks each event against the generator. The delay ends at the event's `time`.
Both runs had `full` at scale 0.05, on a busy machine, and no wrong event.

| Watches; owners | Load | Events | Delay, p50 and maximum | Others' worst p99 |
| --- | --- | ---: | --- | --- |
| 20,000; 200 | 20 queries/s for 30 s, normal CPU priority | 5,946 | 3.0 and 15.1 s | 1,079 ms |
| 100,000; 1,000 | Peak load for 40 s, high CPU priority | 38,240 | 4.9 and 12.3 s | 285 ms |

The second run meets the 60 s for events, and misses the 250 ms for other queries. The miss is in the start phase, with empty caches; the steady phase had 179 ms.
Between the runs, evaluations got the batch priority, and stopped computing the groups of every user for each owner. The 180 s of the full scenario were not run.

## Rights

Stored tokens give the current groups. A provider cannot be asked about an absent user, so the groups of the last request are kept for 90 days, and each event
records the groups that opened its site's datasets. A user who has left a group cannot read it, although the webhook may have announced it.

## `next_cursor`

Other listings end with `null`, but a poller needs a cursor after the last event. It is therefore set on every page with events, and `null` on an empty one,
which ends a paging loop one request later.

## Second reading

A list with `people` failed for good if one site lacked one of its values, because the query for that site alone was refused as a misspelling. An event from true
values was also readable without the trusted group. Both are fixed.

A test that compares events with plain counts after random registrations found another fault. A query is refused if no consulted dataset has its contig, so a change
of a panel, or of a dataset that the owner cannot query, gave every watch an `error`. Evaluations now accept such a contig.
