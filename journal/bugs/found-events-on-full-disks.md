# Changes had no audit event while the disks were nearly full

**Found by** the tester of the core.

**Symptom.** Below `--min-free-disk-mib`, an admin token was created, and the log had neither an event nor a gap.

**Cause.** The catalog accepts small changes below that limit, but no segment is opened, and the event was dropped after ten attempts.

**Fix.** The manifest keeps the event until the leader can move it to a segment. Refusing the change was the alternative, but a
revocation or a pause must work on full disks.

**Cost.** The manifest takes refusals up to 1 MiB of events, stewards' changes up to 2 MiB and admins' up to 8 MiB. Beyond that, a
change gets 503, and a refusal goes only to the coordinator's log.

**Test.** `change_has_its_event_while_the_disks_are_full`.
