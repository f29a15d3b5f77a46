# An update lost the withdrawals of a deleted version

**Found by** the tester of the operator's tools, as a lead. After the newest version was deleted, an update and a registration without `--samples` counted a person whom only that version had withdrawn.

**Cause.** The update took the withdrawals from the newest remaining version.

**Fix.** Without `--samples`, it fails if `latest` names a higher number than any version in the directory.

**Cost.** Such an update needs the sheet, or the deletion of `latest`. If `latest` was deleted or reset too, nothing shows the lost version.

**Test.** `test_update_needs_a_sheet_after_the_newest_version_is_deleted` in `test_renamed_withdrawals.py`.
