# Damage to every copy of the write-ahead log lost a query silently

**Found by** an independent tester of 0.4.

**Symptom.** All coordinators crashed within 0.5 s of an answer. Its frame was then damaged at one holder, and damaged or lost at the other. The query gave 404, and the audit log had neither its record nor a gap.

**Cause.** A restarted holder skipped damaged frames, and did not know that its disk was empty. The closing assumed that fewer than a write quorum had lost anything.

**Fix.** Each restarted holder reports its [damage](../write-ahead-log-damage.md). If a whole write quorum has some, the survey commits the loss before it answers:
unknown IDs up to that time give 410, and audit pages name the gap. A clean stop also commits the log first, for up to 0.5 s.

**What remains.** The idempotency key of a lost query counts as new, as after a recovery. After a power loss, a flipped bit that lengthens the last frame, a zeroed last sector or a truncation can pass for a torn write.

**Cost.** One unsynced write of about 100 bytes for each sync of the log, one more sync for each new file (every 4 s), and one small file for each process. The gap is also recorded if the damage hit nothing that was still uncommitted.

**Tests.** `wal_damage.rs`, the unit tests of `former_files.rs`, and the simulation's fault "damaged write-ahead logs".
