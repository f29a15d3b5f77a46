# `summarize` called a summary up to date that the service took for outdated

**Found by** an independent tester of 0.5. A summary of 0.4 with trios of two callers, or with a declared class, stayed outdated, and no documented step ended that. Every miss on its contigs was inconclusive.

**Cause.** The service decides from the summary and the dataset's declarations. `summarize` knows only the first, and wrote no version if it needed no file.

**Fix.** A version of an earlier release is never current. The next one still takes its data from it where the new rules cannot change that, and then reads no file.

**Cost.** The first `summarize` after the upgrade writes a version also if nothing has changed.

**Test.** `test_summarize_ends_an_outdated_summary_whose_files_need_no_read`.
