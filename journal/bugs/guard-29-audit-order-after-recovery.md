# Audit pages were not newest first after a recovery

**Found by** a tester of the operator's tools.

**Symptom.** After a recovery from an older state and `restore --audit-only` of a later backup, new records came after restored ones, for as
long as the state had lagged. No record was missing. The log of a site that only the later backup had did not name the recovery's gap.

**Cause.** Pages are ordered by IDs, which hold the ledger time, and that continued from the recovered state. The gap listed only that state's sites.

**Fix.** A restored part extends the gap of each later recovery to its sites.

**Failed attempt.** Until `confirm-recovery`, a restored part raised the ledger time above its records. A second tester found that the step
expired the results and idempotency keys of the admin's queries during the recovery early. That is worse than the order, so it was undone.

**Open.** The order. IDs that exist cannot change. Ordering pages by wall time needs another cursor and another search protocol; it was not tried.

**Tests.** `test_recovery_gap_includes_a_site_that_only_a_later_audit_log_has`, `test_restore_of_a_later_audit_log_does_not_advance_the_retention_clock`,
and the expected failure `test_order_of_later_audit_log_after_a_recovery`.

What stayed open here was [fixed later](../quota-and-order.md).
