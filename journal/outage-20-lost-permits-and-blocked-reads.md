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
