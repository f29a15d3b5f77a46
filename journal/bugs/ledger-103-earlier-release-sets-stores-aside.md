# Release 0.3 set the stores of 0.4 aside, and accepted its backups

**Found by** an independent tester of 0.4.

**Symptom.** One start of 0.3 on directories that had held a watch left a cluster that no documented step recovered. `fedvar admin restore` of 0.4 loaded a catalog into 0.3,
which dropped fields and answered "absent".

**Cause.** 0.4 raised only the command version, which is in the state. 0.3 could not decode that state, took it for damaged, and never read the version. The steps of a restore had no version.

**Fix.** A start raises the format version in the log's metadata to 3 before any other write. That is the only value that 0.2 to 0.4 check before a repair. Backups have version 4,
and a restore begins with a step that earlier coordinators cannot decode. The first start on a directory of format 2 also reinstates a store that was set aside, if it verifies and is ahead of its replacement.

**Cost.** One start of 0.5 is final for that directory, even if the cluster never served.

**Tests.** `start_raises_the_format_version_without_a_quorum`, `test_stores_open_whole_even_after_a_start_of_0_3` on directories that the real 0.3 set aside, and `test_restore_stops_at_an_earlier_release`.
