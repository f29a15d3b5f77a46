# The independent check of 0.4

A tester who wrote none of the service listed the promises of the brief, the new interfaces and the manual that a fault can break, and compared them with
[the history check](history-checker.md). All runs used the dev profile, on 32 shared cores at a load average of 25 to 140.

## The promises

"Added" means that the check had no rule for it, or that no run reached it.

| Promise | Rule of the check | |
| --- | --- | --- |
| 1. An answer is final only if every site was read, and otherwise names the sites | Every document against the model | |
| `incomplete_reasons` has each incomplete site | Its keys equal `incomplete_sites` | Added |
| `interim` is exact over the complete sites, and never absent | Against the model, except for `records` | Added |
| 2. Counts and rows are exact | Every count, site total and page | |
| 3. The cap holds, and a lower one from its acknowledgement | The sites' counters | |
| 4. An acknowledged query ends once, with one ID for its key | All reads, at every coordinator | |
| A key with another body is refused | 3% of the queries try it | Added |
| A query gives 410 after a release or an erasure, and not before | `releases`, `erasures` | Corrected |
| 5. A registration, a removal and a withdrawal hold in each later query | The possible catalogs | |
| So does narrowed access | `revocations` | Added |
| The same for answers wholly from memory, whose barrier is their append | `cached-answers`. Every earlier selection of sites had one without a cache. | Added |
| A waiting query ends complete unless its timeout passes, through takeovers | `waiting-queries` | |
| Its parts are discarded by a withdrawal, a removal or narrowed access | The catalog of its version, which must now follow a pause that it waited for | Stricter |
| Stale data is marked with its age, and ends at its limit, a pause, and 3 s after a denial | `stale-data` | |
| The same for resident data | `stale-data` with `cached-answers`. Its `cache_ttl_s` of 2 had turned resident data off. | Added |
| Resident counts, and resident keys, give the same answers | `resident-keys`. Every site had `counts`. | Added |
| A paused site gets no read, and answers from no cache | Now also outside outages, with warm caches | Stricter |
| Exactly one event for each rise; none for a first answer, an outage or a pause; within 60 s | `watches` | Added |
| Watches and events are durable, a key gives one watch, and a deletion removes the events | `watches` | Added |
| The webhook gets each event | `watches`, without its bound of 30 s | Added |
| An annotation equals the variant's count, flags partial rows, and obeys pauses and withdrawals | `annotations` | Added |
| No annotated variant is stored | The disk scan, and the audit log | Added |
| A token works at every coordinator from its creation until its revocation | `revocations` | Added |
| The audit log has each acknowledged query, with its user and sites | `audit` | Added |
| No member's data is on a disk or in a log | The disk scan | |
| A site with a healthy path is complete; the cluster recovers | Only in runs with node faults | |

These have only their own tests: `site_detail`, `exclude_sites`, `max_detail`, filters, people, budgets and other limits, the purge of memory itself, the probe every 15 s, a changed file during
an outage, the rights and the audit records of a watch's evaluation, and backups. A denial during a node's fault is exempt, so one run has no node faults.

## Exactly one event

A count can fall and rise again between two evaluations, so datasets that change every 2 s allow almost any list of events. They still give necessary rules: an event's previous count
is at most the count of the event before it, versions rise, and the final count is at most the last event's. For an exact rule, three more datasets change in step with their events. Every change
raises some entries of a list, so the recorder sees each evaluation, and the model gives the whole list of events.

## Broken builds

Each defect was put into the real source. The test `history` applies 16 more alterations to a record instead.

| Defect | Violations |
| --- | --- |
| A holder confirms any catalog | 12 of promise 5, and 1 in a second run. None of revocations, so only an altered record shows that rule failing. |
| A denial does not end stale data | 52 |
| A waiting query keeps a part whatever its fingerprint | 81 |
| An incomplete site does not flag an annotated row | 21 |
| The webhook is not repeated | 3, one for each owner |
| A watch reads an incomplete site as zero | 0 in 70 s of `mixed-site-faults`; 3 in 120 s with `stale-data` too |

## Runs

| Seed | Load | Faults | Queries | Node and site faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 54001, before the additions | 240 s | Nodes, disks, cuts and sites | 9,951 | 34, 111 | 0 |
| 54002 | 60 s | Outages | 2,083 | 0, 19 | 0 |
| 54003 | 200 s | Nodes, disks and cuts | 6,583 | 35, 21 | 0 |
| 54010 to 54013 | 210 s each | The four sets below | 22,640 | 132, 201 | 33, all of the check itself |
| 54020 to 54023, at `59458301` | 210 s each | The same | 22,988 | 129, 209 | 0 |
| 995597190 to 995597193, at `6594a855` | 210 s each | The same | 23,091 | 131, 208 | 0 |

Each set ran with `--rate 25 --fault-interval-s 4 --max-fault-duration-s 12`. The first three also had `waiting-queries,cached-answers,watches,annotations,revocations,audit`.

1. `faults`
2. `disk-losses,power-losses,crash-loops,one-way-cuts,stale-data,resident-keys`
3. `stale-data,mixed-site-faults`
4. `faults,releases,erasures,cancellations,read-errors,overlapping-registrations,waiting-queries,audit`

Seed 54012 broke no rule, but showed [a waiting query that idled for 138 s](bugs/found-waiting-round-delay.md).

**Wrong guesses.** The 33 violations were erased queries whose terminal documents lacked the erased site. An earlier plan had read it, so they had consulted it. The rule now accepts an erasure
if the site could have had a dataset while the query ran. The first rule for annotations took an incomplete site to be in no row. A site can fail in the second pass, and is then in the
rows that the first one answered, which are exact. The rule now allows a flagged row to lack any of the named sites, and an unflagged one none.

## The upgrade from the real 0.3

The binary was built from `0678595`. Three times, a cluster of it with six datasets (files, files' summaries, and four dataset summaries, two of them with later withdrawals) answered 1,200 queries
of every kind. It was killed (twice) or stopped under load, with 60 queries waiting for a hung site. The changelog's steps followed.

| Check | Result |
| --- | --- |
| Documents at each coordinator, rows, idempotency keys, listings, exports and releases | Equal |
| Audit records and events, also from the restored backup | Equal, under their IDs |
| Running queries | All ended. Seven short ones of the stop were partial; their reasons were not read. |
| Counts before the steps, and after the restore | Equal; a miss is inconclusive |
| About 450 answers after the steps | Equal, except one gene's count, which gained two indels of a repeat at its edge, as the changelog says |
| Commands, 622 options, routes and metrics | None is gone |
| 23 commands with the command line of 0.3 | Only `admin backup` fails, on format 3. The changelog lacked that step. |
| `tests/upgrade`, with the fixture written again by that binary | 18 of 18, three times |
| 17 files of 0.3's interface tests, with its Python client, without the page | 187 pass, and 15 fail |

Of those 15, five meet `min_cohort_size`, the tutorial among them. Two add people without a row after a withdrawal, and two have transcripts that do not translate. The changelog has these steps. Two test mixed
versions, one a reworded refusal and one the former row leases. Two need 0.3's build backend, which was not installed.

**The hung start.** It did not recur. The tests' ports are fixed, and their lock was in `TMPDIR`. With two values of that, one run's coordinators exited with "Address already in use", which the test never noticed
while it waited for them. That is a likely cause, but is not shown to be the one. The lock now has a fixed path, and an exit fails the test at once.

## The simulation

3,600 new seeds of the scenario `commits` passed, from 540,000 on, at about `15e2322c`. The earlier 2,900 had other faults.
[Further seeds](#the-last-runs) followed.

The same scenario ran from that seed with one check removed at a time. The seven seeds that failed without the fence, and one for each other row, pass with the checks.

| Removed | Failing seeds |
| --- | --- |
| The fence | 7 of 160 |
| The write quorum (the writer alone acknowledges) | 12 of 12 |
| The read quorum (one reply suffices) | 12 of 12 |
| The catalog check, everywhere | 4 of 12 |
| The catalog check of an append, at the holder and the writer | 1 of 12 |
| A holder's check of the key | 12 of 12 |

The catalog check at the holder alone was not tried again; [it had gone undetected](write-ahead-log.md#tests).

## The last runs

The simulation ran from seed 700,000 on `505511f8`. The 6,500 earlier seeds of `commits` had missed its one failure.

| Scenario | Passed | Failure |
| --- | --- | --- |
| `commits` | 9,999 of 10,000 | [Two state machines](bugs/found-two-state-machines.md), fixed. All 10,000 passed on `2bfb26f0`. |
| `keys` | 499 of 500 | [outage-47](bugs/outage-47-damaged-state-after-a-snapshot.md), open |
| `permits` | 499 of 500 | [The check was wrong](bugs/simulation-empty-majority.md). Its new exception does not bound the time of the lost disk. |
| `removals` | 199 of 200 | [A wrong error code](bugs/found-quota-of-zero.md), fixed |
| `queries` | 200 of 200 | |

The four history scenarios ran on new seeds with the builds of `505511f8`, `2bfb26f0` and `517a11b0`, which has the last fix. Each set had 22,000 to 23,000 queries, and no violation.

On two cores, the whole suite would take over an hour, and was stopped at a third of pytest with [two timeouts of the browser](bugs/flaky-tests-of-0.4.md#the-browser-on-two-cores).
The tests of `505511f8` then ran as 16 shards, each with one suite on two cores of its own. All passed but one, which showed the partial answer beside stale data.
