# An unreadable sector in the ledger was never repaired

**Found by** a tester of the operator's tools.

**Symptom.** One sector of a state's journal gave EIO. Its coordinator reopened its stores twice a second for ever, with a message that
named no file. At a sole voter, or at two of three, every request got 503. The same sector was repaired in a second if it was zeroed.

**Cause.** Only a failed checksum counted as damage. The rule of loss-2 for lost sectors had been applied to `results/` alone.

**Fix.** After a failed start, each store's files are read before it is opened. A block that fails every time for 60 s, while at most three
of the ledger's files are unreadable and a new one can be synced, is damage, and the ordinary repair follows.

**A first fix set intact stores aside,** as its tester showed with two minutes in which every read failed and writes worked. It had probed the disk by
reading its own new file, which the page cache answers. The test had passed because its injected fault ignored that cache.

| Option, rejected by argument | Reason |
| --- | --- |
| Count EIO as damage at once | A short outage of the disks of a majority would set intact logs aside. |
| Count any start that has failed for 60 s | A failed sync also gives EIO, and says nothing about the stored bytes. |

**Cost.** One more read of the stores after a failed start, and 60 s of waiting before the repair.

**Test.** `test_unreadable_sector_is_repaired_and_an_unreadable_disk_keeps_its_stores`.
