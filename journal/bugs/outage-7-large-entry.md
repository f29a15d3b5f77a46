# One large list stopped all writes on slow links

Found by the second tester of the result store. On links of 20 Mbit/s, a list of 15 MB made every later write fail, while `/readyz` gave 200.

**Cause.** The request was one Raft entry, and an append had 5 s whatever its size. The leader sent the entry again and again, and
kept its term because heartbeats use another connection.

**Fix.**

- The timeout of an append or a snapshot page grows with the bytes in flight, and allows for 1 Mbit/s.
- A command above 1 MiB is staged in parts, one at a time, and applied by a small entry. With longer timeouts alone, the list and
  every write behind it would still exceed the 5 s of a commit.
- A leader that has applied nothing for 15 s, although a quorum of the others runs, withdraws until they have elected another, or for 15 s.

**Cost.** Two commands of version 3; until the cluster has that version, a large request is one entry. A large request takes one commit
for each MiB, and its parts stay in the state for 10 s after the commit, or for 5 minutes if it is abandoned.

**Tests.** Three tests of `links` in `fedvar-ledger`, one for each part of the fix. Each fails without the fix.

**Found by the tester of this fix.** The list completed, but the coordinator without a copy of its result gave 503 for good: the result store's
timeouts of 5 s and 10 s ignored the size of a frame. They now grow with it (`large_result_is_stored_and_readable_everywhere_on_slow_links`).
Small queries at the same coordinator waited behind such a frame, because a segment commits in order. Frames above 2 MiB now have their
own open segment and use the bulk connection (`small_results_are_stored_while_a_large_one_is_on_slow_links`). They share no row chunks.
A second tester found that the longer hedge delay also applied to a hung local copy, which has no transfer (`hung_local_copy_delays_a_large_result_briefly`).

**Found by the tester of the core.** On links of 8 Mbit/s, below the required 20, the list never ended while small queries ran. Each small
batch reset the doubled timeout that the large one needed. Large items now have their own
(`small_results_do_not_reset_the_timeout_of_a_large_one_on_links_of_8_mbit_s`). It costs nothing. A result whose transfer takes more than 30 s, at less than
16 Mbit/s, still does not fit.
