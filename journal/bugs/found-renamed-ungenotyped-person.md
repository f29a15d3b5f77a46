# A withdrawn person's sites-only file returned under another name

**Found by** the tester of summaries. After the manifest's `person` of a withdrawn sites-only or ungenotyped file changed, its variants were "present" again.

**Cause.** `list_renamed_people` knew only the people of genotyped columns. The fix of count-6 had made the others withdrawable.

**Fix.** It also compares `ungenotyped_people`, so the former name is refused as for any other file.

**Cost.** Each update of a summary builds a map of its previous people. The time was not measured.

**Test.** `test_renamed_ungenotyped_person_stays_withdrawn`.
