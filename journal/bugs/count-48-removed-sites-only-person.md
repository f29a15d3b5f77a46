# The withdrawal of a removed sites-only person was refused without a remedy

**Found by** the tester of the operator's tools, as a lead. The first update after 0.2 removed a file without samples and withdrew its `person`. It failed with "never in the dataset".

**Cause.** Version 0.2 did not store the `person` of such a file, so the name cannot be told from a typing error.

**Fix.** The refusal stays, and says to delete the line if the person's files were removed. The records are then gone with the file.

**Cost.** The summary does not remember that withdrawal.

**Test.** `test_unrecorded_person_of_a_removed_sites_only_file_has_a_remedy` in `test_previous_summary_withdrawals.py`.
