# A backup during the rolling upgrade lost breakend links

**Found by** the tester of the operator's tools.

**Symptom.** A coordinator of 0.3 registered a dataset with an unpaired breakend, and one of 0.2 wrote a backup. After its restore, a region at the mate was "absent",
also after each further registration.

**Cause.** Version 0.2 encodes a backup from its decoded catalog. That drops `FileContig::breakend_links`, `DatasetFiles::summary_links` and `DatasetFiles::arrival`, which
are the only fields that 0.3 added to the entries of a backup. It keeps the opaque registration record, so the next registration reused the entries without links.

**Fix.** An entry with a record of version 3, no `arrival` and no link was stripped. If it has a dataset summary, or a file whose survey shows a structural caller, the catalog gives it
ranges of mates and junctions that span each contig. Its next registration reuses no inspection. The unknown links of [absent-18](absent-18-region-between-breakends.md) would not do, because they
do not apply to an unfiltered region.

A registration that 0.3 took over from 0.2 had no `arrival` either. Its dataset now stores `RequestArrival::UNKNOWN`, which has no `registration_id` and precedes no request.

**Cost.** Until such a dataset is registered again, structural variants and regions without a hit are inconclusive, unless the filter excludes breakends and junctions.
That includes a dataset summary without structural calls, because its entry does not show that. The registration scans each file without a summary again.
An entry that an unreleased build of 0.3 wrote after a takeover from 0.2 is treated as stripped if it has no link.

**Tests.** `tests/upgrade/test_mixed_backup.py`.
