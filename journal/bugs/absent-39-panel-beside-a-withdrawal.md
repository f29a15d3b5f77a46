# A panel counted as a genome if somebody was withdrawn in the same registration

**Found by** a review of the exemption for withdrawals, and by the tester of summaries.

| Symptom | Cause | Fix |
| --- | --- | --- |
| In a summary with sparse files, a genome was rewritten as a panel. | The catalog lacked each file's columns, so any changed file could be one that had lost a column. | The description has the columns of each file with a fault, and the record a keyed hash of them. A changed file is exempt only if it had a fault and more columns. |
| A person's genome was removed, and their panel stayed. | A fault belongs to all files of a person, and each unchanged file was exempt. | If the active dataset passed the check, a file whose people lose another one is checked again, and so is each file of a summary. |

**Cost.** 8 bytes of the record for each sparse multi-sample file.

**Tests.** `test_genome_beside_sparse_files_cannot_become_a_panel` and `test_panel_whose_person_loses_a_genome_is_refused`.

## The active summary is of 0.2

Its record has only each file's path, and its update state only one hash of the manifest row, the size and the times, which any copy changes. So a file that became a panel could not be told
from a panel that 0.2 accepted. Refusing both [kept withdrawn people counted](found-withdrawal-refused.md), and was undone.

**Fix.** The state does have each file's people and record count. An update keeps the sum for each person without a fault, and marks a faulty file if one of its people has lost
over a tenth of it, or had only files with targets. Registration exempts no marked file.

The tester of summaries found that this refused a withdrawal: erasing one column of a trio removes a fifth of its records. The update now also keeps each person's number of files and of columns,
and a person with fewer columns in as many files gives no mark. Neither do the sites-only files, if there are fewer of them.

**Cost.** Three numbers for each person in the description of each later version. The update that erases a column can also turn a file of its remaining people into a panel, as a later update can with the rewritten file.

**Tests.** `test_rewritten_file_of_an_old_summary_is_checked`, `test_erased_column_can_make_a_file_of_an_old_summary_sparse` and `test_withdrawal_keeps_the_panels_of_an_old_summary_but_not_without_their_targets`.

## The new summary has another directory

It has no predecessor, and so no marks. A panel that replaced a genome equals one that 0.2 accepted.

**Fix.** The withdrawal is accepted, and the dataset is unverified until it has targets, `whole_genome` or no such file. `fedvar dataset add` says so.

**Options.** A refusal keeps the withdrawn person counted. The catalog has no gaps for single files of a summary.

**Cost.** Until then, no query that consults the dataset is "absent" on its contigs, and the reason's text says that it was not read whole.

**Test.** `test_panel_that_replaces_an_old_summary_in_a_new_directory_is_unverified`.

**Open.** An update in the same directory that erases a column can still turn a genome into a panel: `test_file_that_loses_a_column_and_becomes_a_panel`.
An erasure alone can make a genome as sparse, so the same fix would leave ordinary datasets unverified.
