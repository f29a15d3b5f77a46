# A withdrawn person was accepted in another dataset of the site

**Found by** an independent tester of 0.5. A patient withdrew from `exomes`. Their genome was then registered as `genomes` without a sheet, and counted. Without the withdrawal, the same name was refused.

**Cause.** Added names were compared only with the counted people of the other datasets, and with the withdrawals of removed ones.

**Fix.** They are also compared with the withdrawals of the active datasets, at the end of the validation and again at the commit. A match needs `yes` or `no` in the new sheet, also with `allow_shared_names`, which
a steward passes for one cohort on two assemblies. A generic name shows no person, so it gives the warning of a shared name.

**Test.** `test_other_dataset_of_the_site_needs_consent_for_a_withdrawn_name`.
