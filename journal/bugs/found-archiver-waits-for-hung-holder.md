# Segments were not archived while a holder's disk hung

**Found by** a tester of the result store.

**Cause.** The first holder that answered pings archived a segment, and a coordinator with a hung disk still answers them.
Releases and erasures of that segment waited for the archival.

**Fix.** Holders whose disks respond come first.

**Cost.** One more sort of a segment's holders, and no further request.

**Test.** `segments_are_archived_while_the_ledger_disk_of_a_holder_hangs`.
