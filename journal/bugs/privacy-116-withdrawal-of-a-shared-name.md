# A withdrawal left the person counted in another dataset of the site

**Found by** an independent tester of the fixes of [privacy-113](privacy-113-withdrawn-name-in-another-dataset.md). A patient was in two datasets with `allow_shared_names`, and withdrew from one. The other counted them, and nothing said so.

**Cause.** Only added names were compared with the withdrawals of the other datasets.

| Option | Result |
| --- | --- |
| Mask the name in the other dataset too | `allow_shared_names` also states that the names are other people's. Masking such a carrier gives a wrong "absent". |
| Warn | The person stays counted until somebody reads the warning. |
| Withhold the other dataset until its sheet has `yes` or `no` | Chosen. It is right for one person and for two, and it is the rule for a withdrawal that cannot be applied. |

**Fix.** Before a new withdrawal is committed, from a sheet, a summary or a first registration, each other dataset of the site that counts that name is withheld. The response names it. Its next registration needs `yes` or `no` for the name.
A repeated withdrawal withholds nothing, so that decision lasts. A generic name shows no person, and withholds nothing.

The first attempt put all datasets into the withdrawal's commit. That would have given them one version, by which workers identify a dataset. So each has its own commit, and the withdrawal's checks that all are withheld.

**That fix caused four bugs,** which its tester found.

| Bug | Fix |
| --- | --- |
| Of two concurrent registrations with one sheet, each withheld the other, and one was refused, in 6 of 6 rounds. | A withheld dataset stores for whom it waits. The first commit of its registration ends the withholding if it withdraws them all. |
| The watches could not count the withheld dataset before its new data, and lost an event. | The same. |
| The end of the withholding counted as new content, which gave a false `unseen_withdrawal`. | The lineage ignores it. |
| After a restore, an old withdrawal looked new. | While a withdrawal is unidentified, only a counted person's is new. |

**Cost.** The site is incomplete from the first of the two registrations to the second. A restored dataset's names are read from the site after the withdrawal, and it is also withheld if it has names that no header shows.
If that read fails, or the registration is refused, they are compared only at its own next registration.

**Tests.** `test_withdrawal_withholds_another_dataset_with_that_name_until_its_sheet_decides`, `test_withdrawal_withholds_a_restored_dataset_with_that_name`, `test_withdrawal_of_a_generic_name_withholds_no_other_dataset`,
and the tests of those bugs beside them in `test_lasting_withdrawals.py`.
