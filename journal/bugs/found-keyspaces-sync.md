# The names of the ledger's tables were not synced

Found by the tester of the core. A simulated power loss that keeps only what POSIX requires removed every table of every voter.

**Cause.** fjall syncs `keyspaces/` before it creates a table's directory, and not afterwards.

**Fix.** A new store syncs that directory before it gets its name. The names of `position-1` and `progress-1` stay unsynced, because a node
without those files only lacks a proof, and loses no data.

The tester of this fix noted that stores of 0.2 stayed unsynced, so every opening now syncs both names
(`names_of_tables_are_synced_when_an_existing_store_opens`).

**Cost.** Two syncs for each opening of a store.

**Test.** `safety::names_of_tables_are_synced_after_their_creation` in `fedvar-ledger` fails without the fix.
