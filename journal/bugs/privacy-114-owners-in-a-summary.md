# The withdrawn owner of a sites-only file came back in a summary

**Found by** an independent tester of 0.5, in two ways. Each made the person's variant `present` again.

| Case | Cause | Fix |
| --- | --- | --- |
| The dataset was removed, and added again as a summary without the sheet. | A summary passed no owners to the check of former withdrawals. | It passes those of its description. |
| After a restore, a sheet without the person's row was accepted. | A backup has no names, and an owner has no person number by which to find the withdrawal again. All owners counted as known people. | While a restored summary has a withdrawn owner, each owner needs `yes` or `no`. |

**Tests.** `test_summary_does_not_add_the_withdrawn_owner_of_a_removed_dataset` and `test_restore_does_not_reinstate_the_withdrawn_owner_in_a_summary`.
