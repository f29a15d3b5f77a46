# A slow site and a cached list were given up early

**Found by** the tester with the history checker.

**Symptom.** A `records` query whose rows exceed its buffer gave up a slow site at half of `timeout_s`. A list of 250,000 cached
variants was partial while its site hung.

**Cause.** A streaming merge must start again without a site that it gives up, and kept half of the time for that. A task of a silent site
that was open 350 ms after the query's start counted as waiting for the site.

**Fix.** The merge keeps only an estimate of what the other sites need: three times their measured pace, or their bytes at 25 MB/s if
that is longer, and never more than before. The 350 ms count from the last result that needed no read, and a list adds 5 µs for each
variant and dataset, up to 15 s.

**Failed attempt.** Counting from the last result alone did not suffice, because a list's results can be over 350 ms apart.

**What remains.** Both are estimates. A site that needs nearly all of the timeout is still given up shortly before it.

**Cost.** A hung site delays such queries for longer.

**Tests.** `slow_site_in_a_streaming_merge_has_the_time_that_the_others_do_not_need` and
`silent_site_is_kept_while_its_readers_answer_from_memory`, and
`long_list_has_more_time_for_its_first_result_from_a_silent_site`. The first replaces an expected failure that demanded 90% of a timeout of 8 s on
the real clock.
