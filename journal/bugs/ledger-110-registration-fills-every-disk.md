# A registration that did not fit on the disks stopped all queries

**Found by** an independent tester of 0.4, who gave each coordinator a small file system.

**Symptom.** With 320 MiB free, a registration of 50 files with 3,366 contigs each (120 MB in the catalog) took all three coordinators below
`--min-free-disk-mib`. Every query got 503 `disk_full`, and the dataset stayed `validating`.

**Cause.** The disk was checked before each part of 128 KiB, and never for the whole change, so the change was written until queries were refused too.
`disk_full` counted as temporary, so the commit was repeated forever. A restore and the update of a dataset after an upgrade stage their changes in the same way.

**Fix.** [A majority must have room for the whole change](../disk-space.md) before its first part. Otherwise the registration ends with 507 `disk_full`, which names the required and
the free space, and nothing is written. In the tester's case the dataset is `rejected`, 319 MiB stay free, and all 93 queries are accepted.

**Cost.** The estimate ignores compression, so a change can be refused that would just have fitted. The refusal comes after the validation, because only that gives the size.

**Test.** `test_registration_that_does_not_fit_is_rejected_and_queries_go_on`.
