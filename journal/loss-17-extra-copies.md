# A current sole survivor lacked results

**Found by** the tester who reproduced the known issues.

**Symptom.** After `--force-new-cluster` on an idle, current voter, one to two thirds of the queries gave 410.

**Cause.** Each segment was on a bare majority.

**Fix.** Every other voter appends the committed frames of an open segment to its own file twice a second. It reports the copy once
the segment is sealed and the file is whole, or once no member has an intact copy. It copies sealed segments after all repairs.
It begins no copy unless its free space exceeds `--min-free-disk-mib` by 1 GiB and half the size of its segments, so that a
disk that was sized for two thirds keeps room for its own share. Because the manifest does not list an unfinished copy, an
erasure stays pending until every voter has stated that it has none with the erased sites.

**Options.** Sealing idle segments would make one segment for each query at low rates. Appending to all voters before the
acknowledgement would let the slowest one delay every query.

**Cost.** With three voters, 50% more disk and disk writes in total, and twice the bytes between coordinators; with five, 67% more
disk. These follow from the numbers of copies, and the effect on latency was not measured. A reported extra copy is never evicted.
`pending_rewrite_segment_count` waits for unreachable voters.

**Tests.** `extra_copies.rs` of `fedvar-results`. The other in-process tests turn `results.makes_extra_copies` off, and the simulation draws it.
