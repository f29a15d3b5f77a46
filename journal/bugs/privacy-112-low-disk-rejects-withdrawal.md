# One coordinator with a low disk rejected a withdrawal

**Found by** an independent tester of 0.4.

**Symptom.** One of three coordinators had 200 MiB free, and no warning in the status. It accepted the registration of a dataset of 20,000 people with a
withdrawal, and then rejected it with `disk_full`. The two healthy coordinators went on counting the person. A registration without a withdrawal stayed `validating`.

**Cause.** A change of over 128 KiB needed `--min-free-disk-mib` at the coordinator that proposed it. That protected nothing, because every voter writes
every change, whoever proposes it.

**Fix.** [Only the space of a majority counts](../disk-space.md), so both registrations end as `active`. If a majority is low, a withdrawal may use all but 32 MiB of the minimum,
and only the new data is refused. The status warns of each low disk.

The tester proposed to refuse the request at that coordinator, and to hand a running registration over. Neither is needed: if the disk really fills, the coordinator stops
being ready, and the leader takes its registrations over.

**Cost.** A large withdrawal can take the disks below the minimum, which stops new queries. That is preferred to counting the person.

**Test.** `test_low_disks_do_not_stop_a_withdrawal`.
