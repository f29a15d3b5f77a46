# The simulation required recovery with two empty voters

**Found by** `fedvar-simulation permits --seed 700297`, one of 500 new seeds: "no recovery: 0 reads at cap 2".

**Cause.** The cap and the permits had no part in it. The cluster was created at 0.63 s, and `coordinator2` was isolated at 0.70 s, before it had a log.
The other two committed entries, and the disk of `coordinator0` was emptied at 1.75 s. From 3.85 s on, the restart rule refused with
"a majority of the voters is damaged or empty", so no lease was renewed.

**The refusal is right.** The disks are the same as if `coordinator0` and `coordinator2` had committed a write without `coordinator1`, and both
had then been emptied. [The manual](../../docs/reference/recovery.md) states 503 for two empty voters. The fault schedule counts a replaced disk as lost
until its coordinator is ready, but counted a first, empty disk as intact. Only `permits` injects faults before the cluster is set up.

**Change.** The faults, their draws and the recovery timeout are the same. A run that has not recovered passes only if the site has no read,
one voter has never been ready, another has lost its log, and the first refuses a request with that message and both addresses.
The manual now says that a coordinator of a new cluster can count as empty until it is ready.

**Rejected.** Injecting no disk loss until all voters are ready would end the coverage of losses during the creation of a cluster.
A ledger that serves only once every voter has a log would protect acknowledged writes from this outage, but changes every first start; it was not tried.

**Test.** `disk_loss_before_all_voters_have_joined_is_refused`.
