# Audit pages were not newest first after a recovery

**Found by** a tester of the operator's tools.

**Symptom.** After a recovery from an older state and `restore --audit-only` of a later backup, new records came after restored ones, for as
long as the state had lagged. No record was missing. The log of a site that only the later backup had did not name the recovery's gap.

**Cause.** Pages are ordered by IDs, which hold the ledger time, and that continued from the recovered state. The gap listed only that state's sites.

**Fix.** Until `confirm-recovery`, a restored part raises the ledger time above its records, by at most the length of the gap. The recovery
steps now restore the audit log before the confirmation. At any time, a part extends the gap of each later recovery to its sites.

**Cost.** The survivor's results age by that step, as they had in the former cluster.

**Open.** A log that is restored after the confirmation is still out of order, and so are the events of the recovery before the restore. IDs that exist cannot change,
and a step would expire new results early. Ordering pages by wall time needs another cursor and another search protocol; it was not tried.

**Tests.** `test_new_queries_precede_a_later_audit_log_that_is_restored_before_the_confirmation`,
`test_recovery_gap_includes_a_site_that_only_a_later_audit_log_has`, and the expected failure `test_order_of_audit_log_that_is_restored_after_the_confirmation`.
