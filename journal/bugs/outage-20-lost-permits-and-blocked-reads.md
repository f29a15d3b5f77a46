# One bad file used up a site's permits, and hung sites blocked healthy ones

Found by the tester who followed the storage leads.

## One truncated file

Each of a read's 10 attempts lost a permit for 60 s. The pacing of a silent site never began, because the other files kept answering.
At a cap of 40 the site was unusable for 36 s after its recovery, where 11 s are promised. Withholding after every 502 would have made
this more common.

`schedule/losses.rs` paces by lost permits, at two levels:

- A file that has lost an eighth of a reader's permits in succession is tried one attempt at a time, at intervals within the promised
  recovery time. One complete response ends that.
- Once half of the permits are lost, whatever the files, each further loss pauses the last quarter.

After a pause, requests start one at a time, and every four responses allow one more.

The first version failed both tests. The guesses were a threshold that was too high (a quarter) and a burst of queued reads at the end of a
pause. Both changes stayed, and the tests still failed. The cause was that a closed connection counted as lost only after the 0.5 s in
which its reset is awaited, so retries ran unpaced meanwhile. It now counts at once, and the proof of non-delivery undoes that.

The reported case now recovers in 6 s with 19 permits withheld. Cost: after a fault, a file's first read can wait for one interval,
about 10 s at a cap of 40 and 1.3 s at 300.

## Two hung sites

The memory budget stopped at the first waiting site whose request did not fit, and hung sites never freed the memory for it. Skipping
that site, as suggested, would let a stream of small reads starve a large one. While a request is blocked, each other site can now
still have one request, or 1/256 of the budget.

## Tests

`faulty_file_leaves_permits_for_other_files_and_for_its_recovery`, `many_faulty_files_leave_permits_for_the_recovery` and
`blocked_large_request_neither_stops_other_sites_nor_starves`.

## Found by the tester of this fix

- At caps up to 30, one file with 502s still reached the last quarter and stopped the others. Its attempts now stay out of that quarter while other files
  answer, so at such caps its own recovery can take `max_read_duration_s` (`faulty_file_does_not_stop_other_files_at_a_small_cap`).
- After a burst had taken a part of the last quarter, all readers waited a whole rotation, 27 s at a cap of 40. The first wait is now staggered in that
  case too (`first_reader_takes_the_first_turn_after_a_burst_of_losses`).

## Small caps, recovery and isolated 502s

The tester of the finished fix found three more cases. The figures are from one run each of real processes, with three readers and a mock gateway.

| Case | Before | After |
| --- | --- | --- |
| One file always gets 502 at a cap of 10: partial answers of other datasets | 149 of 356 | 0 of 355 |
| The same at a cap of 5 | 321 of 358 | 0 of 358 |
| Slowest of four recoveries from 502s at a cap of 40 (11.4 s promised) | 15.8 s | 8.3 s |
| Slowest of two at a cap of 10 (45.5 s promised) | 57.5 s | 16.8 s |
| 2% of 502s at a cap of 40, 20 queries a second: partial answers | 121 of 2,398 | 0 of 2,401 |
| The same at 40 a second: complete answers | 3,280 of 4,763 | 3,649 of 4,772 |

The last row cannot be fixed: 36 permits that each lose 60.5 s after 50 reads allow 30 reads a second.

| Cause | Fix |
| --- | --- |
| Reads that already waited for a permit passed the check of their file. | The check is repeated when the permit is granted, and hedges have it too. |
| A burst on one file took all three permits before the first 502. | At small caps an idle file's first read runs alone, and after a loss its reads do. |
| One file's losses paused all files. | They pace only that file, which leaves the last permit. |
| A 502 counted as silence, whose pacing assumes a loss of 90 s. | A prompt loss with any response bytes ends the silence. |
| The pause was fixed, even if permits were about to return. | It follows the release times, and is skipped while the remaining permits bridge them. |

Three versions failed the tests. A file's losses were forgotten at their release, so the next burst took every permit again. After an outage of the site,
the last file to be retried looked like a single faulty one. A read that the repeated check refused used up the turn of a silent site.

A file that fails while its reads hold all of a reader's permits still takes them, as does any faulty file at a cap below 5. Preventing that would cost
a healthy site with one summary a third of its reads.

Cost: at caps below 24, one more round trip for the parallel reads of an idle file. A reader with two permits waits for the release after one loss
before it reads that file again, while the others try it.

Tests: `bursts_for_a_faulty_file_leave_each_reader_a_permit`, `site_is_read_within_the_promised_time_after_gateway_errors`,
`isolated_gateway_errors_rarely_fail_a_read_while_the_permits_suffice` and `test_file_with_gateway_errors_leaves_other_datasets_complete`.

## What remains

A 502 withholds its permit, and nothing shows that a file is faulty before its first 502. A fix must therefore keep a permit from every file,
healthy ones too.

- At a cap of 1 no fix exists.
- At caps of 2 to 4 each reader has one permit, and loses it with its first attempt. The readers would have to share their losses before they try
  a file, or the site would have a single reader and fail with it. Neither was built.
- At larger caps, a limit for each file was rejected for the cost above, and a second faulty file would still take the last permit.

The expected failures are `faulty_file_leaves_a_permit_at_a_cap_of_four` and `file_that_fails_under_full_load_leaves_a_permit`.
