# A crash lost the audit event of a change

**Found by** the tester of the known issues.

**Symptom.** A site's pause waited for a paused worker, its coordinator was killed, and the log had no event. With slow writes to
`results/`, even an acknowledged admin token had none.

**Cause.** The event was written after the response was ready, and the response waited at most 1 s for it.

**Fix.** A change first commits a provisional event to the manifest, and gets 503 if that fails. The event with the outcome
replaces it: in a segment, or in the manifest if no segment takes it within 1 s. Audit pages read both. A response with a resource
is sent only once that resource is in the log. A site's change adds its resource as soon as it is committed, because it then waits.

**Options.** An event inside the catalog's own command would be atomic, but misses the changes of members, workers and results.
A provisional event in a segment cannot be replaced, and would block a revocation while the disks are full.

**Cost.** Two more Raft commits and one more barrier for each change, and a command of version 3. Until every coordinator is upgraded,
events are written as in 0.2. `declare-lost` has no provisional event, because it must work without a quorum.

**Tests.** `change_keeps_its_event_when_its_coordinator_crashes` and
`manifest_keeps_events_through_a_restart_until_a_segment_takes_them`.
