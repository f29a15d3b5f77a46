# An unfinished restore looked finished

Found by three testers: those of the operator's tools, of the known issues and of the open leads. A killed restore could be confirmed,
and then answered "absent" from 3 of 100 datasets. One that was killed after the catalog showed no gap for the missing audit log.
A restore overwrote a live catalog whose sites were paused. The gap of a truncated backup was on one audit page only.

**Cause.** Nothing recorded a restore, so the code guessed from paused sites. A recovery's gap has one ID, and a page named only the gaps within its IDs.

**Fix.** Every commit of a restore stores the backup's hash and the stage: catalog, audit log or finished. In the first stage, confirmations,
backups and all other changes of the catalog are refused, so a repeated restore undoes nothing. Until the last, each audit page derives a gap
from the stage. A catalog with a site or a dataset accepts only the rest of its own restore. A gap with one ID is on every page.

**Options.** A committed gap would need a command that removes it. Refusing the confirmation until the audit log is in would make a backup with
a damaged audit log useless.

**Cost.** A restore needs command version 3. The command of 0.2 does not report the end of the audit log, so its restore shows a gap until
`restore --audit-only` of 0.3 has run. A restore that 0.2 left unfinished cannot be continued; start again with empty directories.

**Tests.** Three tests in `backups` interrupt a restore after each request, restore into paused sites, and read every audit page. They fail with the binary of 0.2.

**Found by the tester of this fix.** A restore that 0.2 had left unfinished could still be confirmed. That version wrote the sites again after the
last dataset, so a pending recovery with paused sites whose newest dataset is later than every site and than the recovery is unfinished
(`catalog_that_version_0_2_restored_in_part_is_recognized`). One that stopped before its first dataset is not recognized, and can give no "absent".
