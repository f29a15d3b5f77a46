# Dead ends for stewards

**Found by** an independent tester of 0.4. A bgzip reference gave "invalid .fai", a decoy contig gave no cause, `Status` did not match `status`, a sheet that matched nobody passed silently, and the guide said that a withdrawn file can simply go.

**Cause.** Each check reported its symptom, or nothing.

**Fix.** The errors name the compression and the rule for contigs. Titles match in any letter case. A column that differs from a declared one only in case, and a sheet without a known person, give warnings. The guide says to remove the manifest's line too. `summarize` still reads no compressed reference, and references must still be equal.

**Test.** `test_mismatches_of_a_sheet_are_resolved_or_named` and `test_unusable_reference_of_a_summary_is_explained`.
