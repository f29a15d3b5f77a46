# The upgrade left the positions of a replaced dataset in the ledger's files

**Found by** an independent tester, on real processes.

**Symptom.** A dataset of 20 patients' files was replaced by a summary, or removed, under 0.4. 400 s after the upgrade, 3,745 of their 6,000 positions were in the log and the state of all three coordinators.

**Cause.** Only the rounding of a *current* dataset [requested a purge](privacy-101-positions-in-catalog.md).

**Fix.** The entry that raises the command version to that of 0.5 requests one, unless the catalog has never changed. An unused blob repeats the request when it expires, five minutes later.

**Cost.** Every upgrade copies the state once or twice at each member.

**Test.** `only_the_ledger_of_an_earlier_release_is_purged_at_its_first_start`.
