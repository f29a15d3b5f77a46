# The history checker

## Problem

The component tests and the simulation replace parts of the system with models. The promises concern real processes,
sockets and disks, and need a check that was written from the documents alone, without the service's code.

## Design

**One process is every client and every site.** Real-time order then needs no clock synchronization, also when the
nodes are on other machines with skewed clocks.

**Recording and checking are separate.** A history can be checked again after a change of the checker, and the tests can
alter a real history. Each distinct document is stored once, and later reads store its digest: 240 s of load is 15 MB,
and takes 2.5 s to check.

**Registrations without a search.** A general linearizability search has to let a request without a response take
effect at any later time. With a fault every few seconds, nearly every value would soon be possible, and the check would
prove little. Instead each dataset has one writer, which repeats a change until it is acknowledged, and keeps the value
for 10 s after an attempt without a definite answer. The possible values of a query are then the last change
acknowledged before it, and those that overlap it.

**A replacement changes the people.** Versions alone would not show a stale cache. A dataset alternates between cohorts
of the generator's model, and an answer has to be exact for one of the possible cohorts.

## Wrong guesses

- The first run reported 48 wrong answers. The checker was wrong: the oracle counted two cohorts at one site as two
  sites in `site_count`. The oracle now knows which site serves each cohort.
- In the first 240 s run, only 3,092 of 9,813 queries were complete. Every query selected the site whose cap changes
  down to 3, which the load exceeds many times. Queries now select different sets of sites, so the small caps stay
  saturated and 74% to 96% of the queries are complete.
- All sites first had `max_read_duration_s` 2. A build without any quarantine then exceeded a cap once in 200 s, because
  noticing a dead worker also takes 2 s. With a site whose reads stall for 24 s, the same build did so in 20 of the
  one-second samples. A build whose quarantine only omits `max_read_duration_s` still passed, because that site was not
  saturated at 2% stalls; it now has 10%, and queries of its own.
- The disk scan missed a 50-byte copy of a compressed file, because that part had too few distinct bytes to be among its
  fragments. It finds a copy of 400 bytes from the same offset.

## Broken builds

Each defect was put into the real source, and run with
`fedvar history run --duration-s 200 --rate 20 --fault-interval-s 6 --seed 4` (about 4,200 queries). The defects are not
in the repository. The test `history` applies 12 alterations to a recorded history instead.

| Defect | Violations |
| --- | --- |
| A failed site is reported as complete | 59 of promise 1, 105 of promise 2 |
| The alleles of a retried region task count twice | 82 of promise 2 |
| No quarantine before a silent worker's permits move | 20 of promise 3 |
| A quarantine without `max_read_duration_s` | 9 of promise 3 |
| No takeover of a dead coordinator's queries | 172 of promise 4 (never ended) |
| A restarted coordinator does not wait for silent peers | 31 of promise 4 (404), and no recovery |
| No read barrier | 99 of promise 5, 580 of promise 4 (404) |
| `fsync` does nothing (separate machines, power loss) | No recovery: the coordinators found their stores damaged and refused to serve |

## Runs

All runs used the dev profile. One had a violation, which is described below.

| Commit | Where | Load | Node faults | Complete | Partial | Cancelled | Not acknowledged | Rows checked | Site reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b368fb8 | One shared machine | 1,800 s | 191 | 65,841 | 6,962 | 1,230 | 482 | 1,816,711 | 545,916 |
| b368fb8 | 8 virtual machines | 560 s | 24 | 22,472 | 456 | 316 | 224 | 603,963 | 173,569 |
| 4e85301 | 8 virtual machines | 290 s | 26 | 16,662 | 812 | 287 | 0 | 452,261 | 115,763 |
| 5754195 | One shared machine | 900 s | 118 | 29,522 | 6,000 | 616 | 894 | 766,690 | 236,874 |
| 88ac83d, the same seed after the fix | One shared machine | 900 s | 118 | 29,119 | 6,036 | 602 | 1,204 | 731,109 | 254,860 |
| d12c287 | One shared machine | 600 s | 95 | 18,491 | 4,628 | 451 | 1,031 | 465,681 | 170,091 |
| 13b2cde | One shared machine | 240 s | 35 | 7,262 | 1,942 | 173 | 407 | 185,725 | 62,994 |
| 13b2cde | One shared machine | 240 s | 32 | 7,818 | 1,769 | 163 | 168 | 208,322 | 76,100 |

The first run also had 116 site faults, 589 registrations, 255 dataset deletions, 248 cap changes and 71 site
deletions. Its sites reached 1 of 1, 2 of 2, 12 of 12, 36 of 40 and 270 of 300 concurrent reads; the rest of a large
cap is unassigned slack. The scan found nothing in 213 files of 712 MB.

The virtual machines (3 coordinators, 4 workers, 1 recorder, TLS throughout) had these faults:

- Power loss, which drops unsynced writes: 11 times of all coordinators at once, and of single coordinators and workers.
- Two-way and one-way partitions between coordinators, between workers and coordinators, and between workers and sites.
  Clients still reached the minority side.
- Clocks between 3 hours behind and 3 hours ahead, and all coordinators 100 hours ahead, which is past the retention
  period. No query expired.
- A full disk at one coordinator, and at all three. Submissions got 10,824 `disk_full` refusals, no process exited, and
  service resumed when space was freed.
- A destroyed coordinator, replaced by an empty machine of the same name; 5% packet loss with reordering; slow disks.

The scan of the seven nodes after the first of these runs found nothing.

## The finding

In the run of 5754195, a site with a cap of 20 was deleted and added again with a cap of 2. The new cap was acknowledged
14 ms later, while 3 earlier reads were still in flight. No new read was sent until they had ended, so the site refused
nothing, but the cap was not in force at its acknowledgement. The route waited for a cap only if the site had been in the
catalog. It now also waits if the permits that it inherits exceed the cap. A test of this schedule saw 15 reads at a cap
of 1 before the fix.

In the same run, 13 queries that named the deleted site in `sites` were acknowledged and then ended as `failed` with
`unknown_site`. Promise 4 allows that.

## Runs of e15cfd2

Both runs had 300 s of load, and used the release profile on 8 shared cores.

| Seed | Node faults | Complete | Partial | Cancelled | Not acknowledged | Rows checked | Site reads | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 90417 | 26 | 8,933 | 1,897 | 136 | 1,240 | 249,820 | 71,630 | 1 of promise 5 |
| 90418 | 18 | 8,964 | 1,763 | 152 | 1,395 | 236,018 | 79,174 | 0 |

The second run used `history attach` with TLS, kills, stops and pauses, and `keeps_inner_windows=always`,
`min_deferred_task_kib=0`, `negligible_plan_kib=0`, `run_size_kib=64` and `congested_part_size_kib=8`. How often it reached
those paths was not counted. The disk scans found nothing. Seeds 904000 to 904099 passed in both simulations.

**The violation.** A query named a site that was then deleted. Its repeated submission found no progress, could not plan
the query, and returned a `running` document with no sites and `sample_count` 0. The query ended as `failed` with
`unknown_site` within 0.3 s. No answer was wrong, but that document omitted a registered dataset. The code is from 0.1.0.

**Handshake pacing delayed the failure of a hung site.** A TLS site without open connections was paused, and got 15
counts of 510 kb with `timeout_s` 200. With `tls_handshakes=1000`, all were partial after 52 to 59 s. With the default
of 2, five took 111 to 186 s and ten reached their timeout: each read needs 5 connection timeouts of its own, and they
run two at a time.

## Not covered

The history's files are small, so it is not known to reach scan task stealing, which needs decode-bound workers. That
path was checked with `fedvar bench --scenario worker-killed` on a 4 GB federation with 6 workers of one decoding thread:
at least 24 tasks were stolen, and all 823 answers were right. Membership changes and changed ETags have their own
tests, and are not among the history's faults.

## What the end-to-end tests found

- A variant query for a symbolic ALT with two ends counted a sample's alleles of only one end (2 instead of 3 in the VCF
  4.4 conformance file `passed_CNV.vcf`). The format tests missed it, because their naive reader made the same choice.
- A variant on a contig named `<1A>` did not parse.
- An index that was stale by one appended record was reported as "must be compressed with bgzip".

## After the fixes (`0b621d9`)

A read of a running query that has neither progress nor a plan now waits for its end, or gets 503. A failed handshake lifts the pacing, and the
hung site's 15 queries then ended as partial in 51 to 61 s. Two runs of 130 s (seeds 90417 and 90531; 13,357 answers) had no violation of any promise.
The author of the fixes made these runs, and they were stopped after the promise checks, so their disk scans have no result.

## Runs of 46e895b

A checker who wrote none of the code made these runs from a clean clone, where the demo, `scripts/test` and the lints passed. The three runs
had 420 s of load each, and shared 32 cores with each other and with the tests.

| Seed | Node faults | Complete | Partial | Failed | Not acknowledged | Rows checked | Site reads | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 80411 | 41 | 13,956 | 2,419 | 292 | 752 | 362,409 | 126,724 | 0 |
| 80412 | 45 | 14,082 | 2,626 | 288 | 339 | 355,630 | 122,916 | 0 |
| 80413 | 43 | 14,094 | 3,021 | 278 | 19 | 362,431 | 138,716 | 0 |

One failed query named a deleted site, and the others were cancelled. The disk scans found nothing. A separate script over the records found no
second ID or end, no `running` after an end, no unnamed incomplete site, no `false` outside `complete`, and no read above a cap.

**Window edges.** A separate model checked regions, unions, scans and variants around multiples of 2^11 to 2^18, with deletions, MNVs, duplicate lines
and SVLEN spans that end there. The files had 5 or 1,001 samples and no reference: VCF with a TBI or CSI of htslib 1.24 or a TBI of 1.16, BCF, and
summaries of version 2, at `cache_ttl_s` 0 and 300. All 36,545 answers were complete and right, through 22 worker kills and 88 new registrations.
The same check finds 614 wrong answers among 4,944 on ce818e7, which lacks the fix of b1d9b25.

**One wrong answer, found by reading.** A sampled file with an index of htslib 1.16 had `ACG>ACT` at W - 2 with `END` at W - 1, where W is the first base of a
window, and `<DEL>` with `SVLEN=-5` at W - 60. Counts of regions that start before W were `complete` and absent; 00c0826 finds the SNV. The span check allows one base
if any record of the range has an SVLEN, but the window at W owns the trimmed SNV and is read from W. Without the `<DEL>` the site is incomplete, as documented.

**Runs of 426fd9d.** Another checker who wrote none of the code made three concurrent runs with 240 s of load each.

| Seed | Node faults | Complete | Partial | Failed | Not acknowledged | Rows checked | Site reads | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73621 | 22 | 8,296 | 1,341 | 134 | 130 | 221,385 | 70,650 | 0 |
| 73622 | 23 | 8,025 | 1,296 | 157 | 405 | 210,422 | 64,928 | 0 |
| 90419 | 23 | 8,432 | 1,213 | 157 | 120 | 203,472 | 72,931 | 0 |

One failed query named a deleted site, and the others were cancelled. The disk scans and the separate script found nothing. The window-edge check
had 13,534 answers, all complete and right, through 10 worker kills and 40 registrations.

The file above now gives only partial answers, but **two variations of it are still `complete` and absent on 426fd9d**:

- With `ACGTT>A` at W - 2 after the record, for a region that starts before W and for the contig. `check_span` accepts any record at that POS that reaches W.
- With a second such record at the more aligned edge W - 2^19, under a deletion that the index holds, for the contig. Only the greatest `unindexed_start` of a range is checked.

Both are right with `full_scan`, and in a build from before 08f59fa.

**Runs of fba633e.** A third checker who wrote none of the code made two concurrent runs with 180 s of load each.

| Seed | Node faults | Complete | Partial | Failed | Not acknowledged | Rows checked | Site reads | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 55117 | 24 | 5,407 | 1,477 | 121 | 419 | 151,683 | 53,533 | 0 |
| 55118 | 20 | 6,309 | 1,010 | 126 | 74 | 169,499 | 62,109 | 0 |

One failed query named a deleted site, and the others were cancelled. The disk scans and the separate script found nothing. The window-edge check
had 9,351 answers, all complete and right, through 5 worker kills and 20 registrations.

**The three cases above are closed**: they are partial on fba633e, and right with `full_scan`. In 30 variations (TBI, CSI, BCF, other edges and spellings of END),
1,312 answers were compared with a build from before 08f59fa: 508 were right, 772 partial and 32 wrong, against 1,262, 41 and 9.

All 32 are the [documented limit](../docs/reference/files.md#what-an-index-can-hide): a region that starts at W + 1, in the hidden part of a span of a sampled file. The earlier
build also answered each such query wrongly at first, but its repeats were mostly right or partial, because it read the window at W from W - 1. **On fba633e the repeats stay
`complete` and wrong.** An example is `ACGG>ATTT` at W - 2 with `END` at W - 1, followed by `ACGTT>A` at W - 2. All are right with `full_scan`.
