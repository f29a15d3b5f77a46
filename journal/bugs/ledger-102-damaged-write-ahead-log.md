# Damage to every copy of the write-ahead log lost a query silently

**Found by** an independent tester of 0.4.

**Symptom.** All coordinators crashed within 0.5 s of an answer. Its frame was then damaged at one holder, and damaged or lost at the other. The query gave 404, and the audit log had neither its record nor a gap.

**Cause.** A restarted holder skipped damaged frames, and did not know that its disk was empty. The closing assumed that fewer than a write quorum had lost anything.

**Fix.** Each restarted holder reports its [damage](../write-ahead-log-damage.md). If a whole write quorum has some, the survey commits the loss before it answers:
unknown IDs up to that time give 410, and audit pages name the gap. A clean stop also commits the log first, for up to 0.5 s.

The first fix left a hole: after a power loss, a flipped bit that lengthens the last frame, a zeroed last sector, a truncation or a removed file could pass for a torn write, and the query gave 404.
That was called unfixable without a second sync for each query. It is not: each write now [replaces durable filler](../write-ahead-log-damage.md#filler), which a torn write leaves and damage does not.

A disk that was copied while its coordinator ran looks intact, so damage at the other holder also gave 404. If any holder is damaged when the others have restarted, unknown IDs up to that time now give 410.

Two false gaps in the audit log followed:

| Found by | Cause | Fix |
| --- | --- | --- |
| The simulation: `removals`, seed 3200797 | A process whose first attempt to create its progress file failed became a holder without one, and counted as a lost disk after its next restart. The first design had that fault too. | It retries, and registers only then, or after 10 s. |
| A tester, after a power loss of 0.4 and an upgrade | The new reader took any invalid byte in a file of 0.4 for damage. | The earlier rule and its tests are back for those files. |

**What remains.** The idempotency key of a lost query counts as new, as after a recovery. Beside a copy of a running coordinator, the audit log has no gap for the lost record:
those disks equal the ones after one lost disk and a crash, where nothing is missing.

**Cost.** The log writes each byte twice, and at least 32 KiB for each file. A new file (every 4 s) takes two more syncs, and so does a removal. The gap is also recorded if the damage hit nothing that was still uncommitted.

**Tests.** `wal_damage.rs`, the unit tests of `entry.rs` and `former_files.rs`, and the simulation's fault "damaged write-ahead logs".
