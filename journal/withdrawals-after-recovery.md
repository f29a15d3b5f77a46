# The recovery steps omitted withdrawals

**Found by** a tester of the operator's tools.

**Symptom.** After the documented recovery, a person who had withdrawn since the recovered state was counted again.

**Cause.** A withdrawal is a registration, which reads the site, and no site is read before `confirm-recovery`.

**Fix.** The steps now remove each such dataset before the confirmation, and register it with its current sheet afterwards. The cluster
cannot enforce this, because it does not know the lost registrations.

**Cost.** Such a dataset is in no answer from its removal until it is registered again.

**Test.** `test_documented_recovery_never_counts_a_person_who_withdrew_after_the_backup` follows the steps. No code changed, so it passed before.
