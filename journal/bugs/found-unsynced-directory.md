# A power loss undid a backup

**Found by** the tester of the operator's tools.

**Symptom.** After `admin backup` had exited with 0, a power loss left the previous backup. A backup to a symbolic link replaced the link.

**Cause.** The command renamed its file without syncing the directory. So did `--output`, `certificates` and `cluster`; `--output` did
not sync the file either.

**Fix.** They and `summarize` share `fedvar_process::replace_file` and `sync_parent_directory`. A backup follows a link.

**Cost.** One more `fsync` for each written file, and two for `--output`. The time was not measured.

**Test.** `test_commands_sync_the_directory_last`.
