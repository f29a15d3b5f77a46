# The final checks of 0.5

They ran on a release build of `fd26332d`, on a machine with a load of 100 to 220. One later change of the product, [targets-129](bugs/targets-129-insertion-at-the-edge-of-a-flank.md), moves a searched interval by one base.

| Check | Result |
| --- | --- |
| The reproductions of 0.4's bugs | 186 of 187 hold. The other [rejects a right answer](bugs/clients-112-misleading-output.md). |
| Those of 0.2 | 223 of 241, against 226 with 0.4. [Each of the others](check-of-recovery.md) is explained, and three lose a race with the log's checkpoint. |
| Histories, by a tester who wrote none of the code | 27,059 answers under 156 node faults and 158 site faults, none wrong. The tester traced all 9 violations to the checker. |
| What those histories lack | Backups, restores, clocks, overload, the clients, and a model of other variants than SNVs and indels on autosomes. They accept any incomplete site within 20 s of a fault. |
| An upgrade from the real 0.4 | No violation in 712 checks of watches. One of 3,290 queries differs from a new cluster, which step 4 of the upgrade covers. |
| Restarts | 528 kills lost nothing, and 15 of 15 older copies beside an emptied disk were refused. |
| Fuzzing for 600 s each | `query_plan` passed. `protein_target` found targets-129, and passed with its fix. |

That tester still found [calls-139](bugs/calls-139-one-deletion-still-biallelic.md) and [limits-113](bugs/limits-113-backlog-of-decoding.md).

Leads that nobody traced: a `<DEL>` whose END precedes its POS, and a symbolic insertion just before an exon with `feature` and no consequence filter, were each "absent" once.
After a withdrawal that is not yet summarized, a summary was twice "absent" where its files were inconclusive. If withdrawals leave only two males, none is inferred. `dataset list` shows a withheld dataset as active.

## What the last fixes cost

`consortium` at 400 queries/s for 60 s, on 32 idle cores, alternated on three seeds. `6698950e` has about two thirds of those fixes.

| Commit | Service CPU for a query | p99 after 10 s | Busy |
| --- | --- | --- | --- |
| `843ab3d1` | 33.8; 27.7; 26.9 ms | 2,327; 743; 765 ms | 282; 0; 0 |
| `6698950e` | 30.9; 27.3; 27.9 ms | 766; 770; 791 ms | 0; 0; 0 |

That shows no cost, but the scenario has no `people`, `lof` or `min_dosage`, where most fixes are. The bugs' own files have those costs.
