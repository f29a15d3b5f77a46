# A check of damage, upgrades, erasures and full disks before 0.5

Everything but the simulation ran on real processes, on a shared machine at a load average of 50 to 250.

## The reproductions of ledger-101 to ledger-109

All 19 hold.

| Bug | Why it passes |
| --- | --- |
| 101 | All three serve the write. None passes by a refusal. |
| 102 | The query gives 410, and the audit log has a gap. |
| 103 | The directories of 0.4 that 0.3 set aside serve both writes, and a restore into an earlier release is refused. |
| 104 | No decompressed file has the erased site's allele or event once it has left `erasing_sites`, in four scripts. The fifth lists no event. |
| 105, 107, 109 | The cluster serves. |
| 106 | No coordinator exits, but the fix of targets-108 alone would do that. `panics.rs` tests the guard. |
| 108 | The non-voter is refused. The second cluster is prevented only because the script's worker runs: [the rest has no fix](bugs/ledger-108-second-cluster-and-non-voter.md). |

## Two faulty disks

Voters A and B acknowledge a registration and three queries, with the third voter up or down. All three lose power at once after the last answer. Each of the two disks then has one of seven faults:
a flipped bit in every file or in 30% of them, a zeroed last sector in every file or in the write-ahead log, every file halved, an empty directory, or read errors. B can also return to a copy, taken while it was stopped or while it ran.
That makes 84 cases. A refusal must name its cause, and the restore of A's directory must end it.

| Code | No 404 | 404 |
| --- | --- | --- |
| Before [the filler](write-ahead-log-damage.md#filler) | | A zeroed last sector in both logs; only that pair was run |
| With it | 74 | 10, each with a copy at B and the third voter down |
| With [ledger-115](bugs/ledger-115-older-disk-beside-a-lost-one.md) | 79 | 5, each with the third voter down from the instant of the copy, and A's stores damaged or gone |
| With [ledger-117](bugs/ledger-117-evidence-of-an-older-disk.md) | 83 | 1, for the registration alone: A is emptied, and B was copied while it ran. That has no fix. |

## Earlier releases

The real 0.3 and 0.4 each wrote a cluster with 40 results and a backup, and were killed. 0.5 served every document unchanged but for the dataset's `version`, with a whole audit log, and restored the backup.
Each refused the directories of 0.5, after a kill and after a clean stop, and no file's hash changed. Each refused its backup by `restore`, `--audit-only` and `PUT /v1/backup`, and its catalog stayed empty.

## The testers' leads

| Lead | Outcome |
| --- | --- |
| A nearly full disk under load | Each coordinator had its own file system of 420 MiB. In eight phases, one, two or all had 0 to 70 MiB free, and four phases had a kill. All 3,069 acknowledged queries and 303 changes stayed, the audit log had no gap, and all were ready 1.3 s at most after space returned. |
| A very large restore | A backup of 743 MiB, with 100 datasets, took 181 s into three coordinators whose leader was killed meanwhile. The command needed no repetition, and each coordinator counted all 100 carriers. Each peaked at 2.6 GiB. |
| A power loss during the upgrade from 0.4 | Six runs, each with a power loss of 0.4 and four at random syncs of 0.5, kept all 61 writes, without a gap. |
| The new coordinator restarts within a `replace` of a dead voter | Two of four voters are then out, so 503 is right. The status names the missing voter. `declare-lost` and a repeated `replace` end it. |
| An audit entry that differs after a restore | Not reproduced, in one run with watches on three sites. |
| An overtaken batch, a file that cannot be removed, the queue of a hung disk, parts that outlast their retention | Fixed by [ledger-104](bugs/ledger-104-erasure-leaves-data.md) and [ledger-105](bugs/ledger-105-unreadable-write-ahead-log.md). |
| Not tried here | A failed sync followed by a power loss; the 717 kB that stayed in a quota; a segment whose size outlasts its content during a `remove`; the leads about `--prune`, `register-summaries`, withdrawals and `worker drain`. |

## The cost of the filler

Cached queries went to two clusters of three in turn, on ext4, in three runs of 500 each. The medians were 8.1, 7.9 and 7.2 ms before, and 8.3, 7.3 and 7.4 ms after, with other changes too.
At a load average of 170, that excludes only a large cost. The peak rate was not measured.

## The simulation

The aim was 10,000 new seeds of `commits`, and 2,000 of each other scenario. The machine allowed fewer. They ran on five builds, because each failure led to a change.

| Scenario | Seeds | Failed | Seeds on the last build, which all passed |
| --- | --- | --- | --- |
| `commits` | 9,500 | 1 | 1,000 |
| `keys` | 1,900 | 0 | 200 |
| `permits` | 1,900 | 1 | 200 |
| `queries` | 1,700 | 2 | 100 |
| `removals` | 1,700 | 2 | 100 |

Three failures were bugs: [a wrong clock](bugs/ledger-114-own-clock-while-catching-up.md), [a false gap](bugs/ledger-102-damaged-write-ahead-log.md) and [damage during the creation](bugs/ledger-116-damage-during-the-creation.md).
Each has a test that fails without its fix. The other three were right refusals, after a new fault had destroyed every copy of some entries. All six seeds pass now, which proves little, because a change shifts their schedules.

### The final ledger

These new seeds, from 7,000,000 on, ran on one optimized build. It has the ledger, the result store and the grants of `41911670`, which are those of the release. The query engine changed afterwards.

| Scenario | Passed | Losses of a state and its checkpoint | Runs that ended in [a required refusal](bugs/ledger-118-refusal-without-a-cause.md#the-check) |
| --- | --- | --- | --- |
| `commits` | 10,000 of 10,000 | 2,643 | 2 |
| `keys` | 2,000 of 2,000 | 65 | 0 |
| `permits` | 2,000 of 2,000 | 447 | 0 |
| `queries` | 2,000 of 2,000 | 1,160 | 3 |
| `removals` | 2,000 of 2,000 | 1,195 | 0 |

Another 12,300 passed on the build before the record of restarts. On real processes of `fd26332d`, the 19 reproductions hold, 83 of the 84 pairs of faults give no 404, and the checks of the earlier releases have the results above.

## The reproductions of 0.2

| Binary | Hold, of 241 | Show their bug | No verdict |
| --- | --- | --- | --- |
| 0.4 | 226 | 3 | 12 |
| 0.5 | 222 | The same 3 | 16 |
| 0.5, after the repetitions below | 227 | The same 3 | 11 |

The three are outage-12 (`gvcf_contigs_exhaust_memory`), count-4 (`combine_group_allele_count`) and input-1 (`csv_with_transcript_hgvs_fails`). Eight scripts need a build of 0.1, and two have a set-up that both releases refuse.
Twelve that use Python ran with the client of 0.5 against both. Two scripts lost a race of their set-up only under 0.4, and four only under 0.5. Three of those read a segment before the log's checkpoint has written it, and hold with a pause of 2 s.
The fourth held when it was repeated. `second_changed_file_forgotten` holds once its datasets have different people. `summary_par_duplicates` needs an assembly ID that 0.5 refuses.

A later build of 0.5 held 225, and each of the other 16 was read. None is a regression of the product:

| Scripts | Why they fail | With an adapted copy |
| --- | --- | --- |
| Eight | They need a build of 0.1. | Not run |
| `gvcf_contigs_exhaust_memory` | It gets the refusal that it allows, but looks for another text. | Holds |
| `combine_group_allele_count` | The default `min_cohort_size` hides its groups of one and two. | Holds with `min_cohort_size` 1 |
| `csv_with_transcript_hgvs_fails` | Its random transcripts do not translate, so its control fails too. | Holds with open reading frames |
| `prune_keeps_unregistered_version`, `withdrawal_not_retained` | People who are added after a withdrawal need a row in the sheet. | Both hold |
| `second_changed_file_forgotten` | Its datasets share names, which 0.5 refuses. | Holds |
| `summary_par_duplicates` | 0.5 refuses its assembly ID. | Holds under GRCh38, which is only its control |
| `erasure_misses_uncommitted_batch` | It reads a segment before the log's checkpoint has written it. | Holds with a pause of 2 s |
