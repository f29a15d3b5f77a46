# A test of stale data confirmed its file too soon after a changed sheet

**Found** on a starved machine: `test_outage_restores_no_sheet_that_changed_without_changing_its_size` never got its stale answer. A traced copy failed in 1 of 60 runs, with the data in memory.

**Cause,** from reading after that trace. A changed object ends the site's stale data that was confirmed before it. Workers exchange that time as an age, through the leader, so it comes back later by the delay of two messages.
The test confirmed its file 10 ms after the change. The service errs on the safe side, and is unchanged.

**Fix.** The test confirms the file 4 s later, and waits until its reader has cached it. Its assertions are the same.
