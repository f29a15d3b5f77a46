# A current sole survivor lacked results

**Found by** the tester who reproduced the known issues.

**Symptom.** After `--force-new-cluster` on an idle, current voter, one to two thirds of the queries gave 410.

**Cause.** Each segment was on a bare majority.

**Fix.** Every other voter appends the committed frames of an open segment to its own file twice a second. It reports the copy once
the segment is sealed and the file is whole, or once no member has an intact copy. It copies sealed segments after all repairs.
It begins no copy unless its free space exceeds `--min-free-disk-mib` by 1 GiB and half the size of its segments.
Because the manifest does not list an unfinished copy, an
erasure stays pending until every voter has stated that it has none with the erased sites.

**Options.** Sealing idle segments would make one segment for each query at low rates. Appending to all voters before the
acknowledgement would let the slowest one delay every query.

**Cost.** With three voters, 50% more disk and disk writes in total, and twice the bytes between coordinators; with five, 67% more
disk. These follow from the numbers of copies, and the effect on latency was not measured.
`pending_rewrite_segment_count` waits for unreachable voters.

**Tests.** `extra_copies.rs` of `fedvar-results`. The other in-process tests turn `results.makes_extra_copies` off, and the simulation draws it.

## Extra copies filled a disk that was sized for two thirds

**Found by** the tester of this fix.

**Symptom.** Three voters with 1,550 MiB each gave `disk_full` from about 2,140 MiB of results, where 0.2 stored 2,232 MiB. By
computation, the documented minimum of 450 GB held 525 GB of the documented 595 GB.

**Cause.** The reserve depended on the present size of the files, and no extra copy was ever evicted.

**Fix.** Below half of the reserve, a voter proposes `EvictCopies` for segments that a reachable majority of other voters has whole.
The ledger checks those holders again, so two voters cannot evict on the strength of each other's copies. The voter then deletes
the files. The command has version 3, so no extra copy begins before the cluster has that version.

**Options.** A reserve that is derived from the quota would not cover the audit log. Evicting only near `--min-free-disk-mib`
would leave little room while one of three voters is down, when nothing can be evicted.

**Cost.** A sole survivor lacks the copies that it has evicted. One Raft entry for up to 16 evictions.

**Tests.** `voters_that_are_short_of_space_evict_copies_down_to_a_majority` fails without the fix.
`copy_of_a_stopped_voter_does_not_justify_an_eviction` guards the eviction.

## One read error stopped an extra copy

**Found by** the tester of this fix.

**Symptom.** After one failed read of its extra copy of an open segment, a sole survivor lacked the next 80 queries.

**Cause.** The error marked the copy as damaged. A damaged copy takes no appends, and only a sealed segment is rewritten.

**Fix.** The voter seals the segment, and then repairs its copy. Deleting the copy and beginning again would destroy frames without
proof, and would copy the segment twice a second while the errors last.

**Cost.** A voter seals at most once a minute, so after a second error its copy can lag for that long. No count shows a missing extra copy.

**Test.** `extra_copy_of_an_open_segment_is_completed_after_a_read_error`.

## No eviction while one of three voters is unreachable

This stays, because no copy is then an extra one. The two voters are the only majority, so an eviction would leave one verified copy.
After 15 minutes the repair copies every segment to both of them, as in version 0.2, and would undo it. Until then, the reserve of
512 MiB and a quarter of the segments takes the new results, which are 0.7 GB at 400 queries/s.

`voter_that_is_short_of_space_frees_some_while_another_is_stopped` shows it, as an expected failure.

What stayed open here was [fixed later](../quota-and-order.md).
