# Writes after a failed sync were lost in a power loss

Found by the tester of the core, with a library that models Linux's page cache. One sync of the log's journal failed, the coordinator
went on, and after a later power loss everything acknowledged since then gave 404.

**Cause.** Linux marks the pages of a failed sync clean, and keeps them readable. The reopened store replayed them from the cache and
appended behind them. On the disk they were a hole, which fjall takes for the journal's end.

**Fix.** A store that opens with more batches than it has recorded as synced writes its journals over themselves, and syncs them. That also
covers a restart of the process after the failure. It happens after fjall has taken the directory's lock, so a second process cannot overwrite a running one's journal.

**Cost.** After a crash or a storage error, each store's journals, about 64 MiB at most, are written once more.

**Test.** `safety::journal_is_written_again_after_a_failed_sync` in `fedvar-ledger` checks the system calls, and fails without the fix.
No real failing device was used.
