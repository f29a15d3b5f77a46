# The gap of a recovery started too late

**Found by** a tester of the operator's tools.

**Symptom.** A query read a site 3 s before `admin backup`, and was acknowledged after it. After a restore, a search of the audit log up to
its `submitted_at` had neither its record nor a gap.

**Cause.** The gap started at the time of the backup. Since guard-6 a record has the time of its submission, and is committed up to 12 s later.

**Fix.** The gap of a restore, and of a forced new cluster, starts 12 s earlier. That also covers existing backups, which a wait in the backup would not.

**Cost.** A gap can cover 12 s of which no record is lost.

**Tests.** `gap_of_a_restore_includes_the_queries_that_ran_during_the_backup` and `gap_of_a_forced_cluster_starts_before_the_last_logged_time`.
The first test of the fix also passed without it, because its cluster had not yet logged a time.
