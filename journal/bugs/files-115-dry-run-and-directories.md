# A dry run read small files, and `summarize` did not sync new directories

**Found by** an independent tester of 0.4. A dry run with `--summaries` read 7.7 MB and printed 0 bytes. After a simulated power loss, a first output directory was gone.

**Cause.** The samples that identify a file of up to 8 MiB are all of it, and were neither skipped nor counted. No parent of a new directory or run was synced.

**Fix.** A dry run skips the samples and counts them. Each new directory and each run syncs its parent.

**Test.** `test_dry_run_counts_a_small_summarized_file_without_reading_it`. The syncs have no test in the project, which has no simulation of a power loss for commands; the tester's simulation passes.
