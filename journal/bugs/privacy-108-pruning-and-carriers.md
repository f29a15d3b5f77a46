# A withdrawn person stayed in a pruned summary and in `fedvar carriers`

Found by two independent testers of 0.4.

`--prune` kept the newest two versions, so a closed cohort kept the withdrawn person's genotypes for ever. It now also deletes the older one if that has a person whom the newest
withdraws, unless it is registered. That costs the rollback to it.

`carriers` applied the sheet without the checks of `summarize`, so it named `P2` after the row `P2,yes` in a TSV file, or `p2`. Both now share one check.

**Tests.** `test_prune_deletes_the_version_before_a_withdrawal` and `test_carriers_refuses_a_sheet_whose_withdrawal_misses_its_person`.
