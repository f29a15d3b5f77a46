# The catalog held the positions of each patient's variants

**Found by** an independent tester of 0.4. A backup had all 5,960 positions of 20 patients, also those of one who had withdrawn.

**Cause.** The registration record stored each file's sample of positions, for a later comparison with targets. The bounds of its clusters, its extents and its links to distant breakpoints were positions of variants too.

**Fix.** No sample is stored; up to 32 files of a call set are read again for new targets or a first annotation. In a file of under 50 samples, extents and links are rounded outward to 1,024 bases, and clusters inward, so that a later gap is not too short. The bounds of existing gaps stay exact. A file whose people are all withdrawn loses its contigs, and is read again if one is reinstated. The leader rewrites each older dataset once, with `PurgeHistory`, and a backup is rounded meanwhile.

**What failed.** Rounding every bound moved the gap of the rule case `missing-shard`, whose first shard is registered before the gap exists. A contig with 100 records therefore keeps its first and last position. Rounding the extent of SNVs outward made neighboring shards overlap, so their second registration was refused. It is rounded inward, and a file whose extent has no whole cell is read again before a refusal. Storing no clusters would make every withdrawal read all files.

**Cost.** New targets for one large joint file read that file again. A gap that a later removal opens can be up to 1,024 bases longer on each side. A rounded link has no exact length, so a filter by length or by one symbolic type reads every overlapping link of such a file.

**Test.** `test_stored_positions.py`, and `test_positions_of_patients_leave_the_disks_of_the_coordinators`.

## After an upgrade

`test_upgrade_removes_the_markers_that_0_4_stored` starts from an archive of a cluster in which 0.4 stored the markers. 0.4 had the six positions in its backup. It also had the six sample names
in its ledger and its log, and the paths in its log. After the upgrade, no store, new log, new backup or response had any. The old logs stay, so the changelog now tells operators to delete them.
