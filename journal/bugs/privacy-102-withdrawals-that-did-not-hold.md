# A withdrawal did not hold in five ways

Found by three independent testers of 0.4. In each case a withdrawn person's private variant stayed or became `present`.

| Case | Cause | Fix |
| --- | --- | --- |
| Another row had a fault | The parser returned at the first fault, before the commit of withdrawals. | It records the fault and goes on. After an unclosed quote, it reads each line by itself. Of two rows of one person, a withdrawal wins. |
| After a restore, with a refused manifest | The person could not be identified, and stayed counted. | The dataset is withheld until a registration is accepted. |
| An earlier validation had read `no` | The later request found its withdrawal in force, and committed nothing. | It commits a confirmation, and a validation that would end a withdrawal fails after one. |
| A sites-only file without `person` | Only added files needed an owner. | Beside any withdrawal, the dataset hides evidence without genotypes and is unverified, also after an upgrade. |
| The dataset was removed and added again | The hashes went with the dataset. | They stay with the site, and a new dataset with such a name needs `yes` or `no`. |

Every refusal now ends with how many of the sheet's withdrawals are in force, and the lines of those that are not. `summarize --rebuild` without `latest` needs `--samples`,
and its error no longer suggests deleting `latest`. [The design](../lasting-withdrawals.md) has the options that lost.

Costs: one small commit for each registration whose sheet has a withdrawal, and 8 bytes for each withdrawn person of a removed dataset.

What remains: if the sheet itself cannot be read, as after the site's daily bytes are used up, nobody is withdrawn, and the refusal says so. A backup has no hashes of names, so a
restore forgets the withdrawals of removed datasets.

**Tests.** `tests/withdrawals/test_lasting_withdrawals.py`, and `fault_of_one_row_hides_no_withdrawal` in `fedvar-formats`.

## A sites-only file after a removal

A second tester showed that, after a removal, a withdrawn person's sites-only file was accepted without `person`, because only names were compared. A site with a former withdrawal now has the rule
of a dataset with one: each added sites-only file needs its owner or `aggregate`. Comparing paths would have missed a renamed file, and one that the removed dataset never had.
The cost is that value in the manifest, until the site is removed. `test_removal_does_not_admit_a_withdrawn_persons_file_without_its_owner` covers files and a summary.
