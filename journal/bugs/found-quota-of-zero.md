# Full disks were reported as the user's quota

**Found by** seed 700152 of `removals`, one of 200. While a voter's disk was full, a running query failed with `quota_exceeded` at a quota of 0, and told its user to release results.

**Cause.** The quota is bounded by the disks of a majority of the voters that have reported their copies, and the check for full disks counts every voter.

**Fix.** A quota that the disks reduce to 0 is `disk_full`. Accepting both codes in the simulation was rejected, because the message would still name the wrong cause.

**Test.** The seed.
