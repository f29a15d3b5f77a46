# A site whose files all hung was not given up if it answered the probe

Found by the tester of the storage fixes, as a regression of outage-31. With 8 of 8 files hung at a cap of 300, and 404 for absent paths,
every query took 9.8 s in place of 0.4 s. A scan took 81 s, and the status blamed one file.

## Cause

The response to the probe of `fedvar-probe` ended the site's silence, and later requests for the hung files were no part of it.

## Fix

A reader also reports a silence while two files have left a request unanswered for 3 s, one of those is still open, and no file has sent a byte
since they started. The probe's
response does not end it, and any file's response does. It paces nothing, so healthy files are requested as before.
The response that ends it gives every hung file one retry at once. The reported case now takes 0.4 s, for the scan too.

Limiting the probe to two overdue files was not enough: 8 of 19 queries still took over 3 s. Failing interactive reads after 11 s of their
file's silence was rejected, because it would fail a slow file under a longer `timeout_s`. The first version had no effect: a probe starts under
the empty path, but ends under `fedvar-probe`, and so counted as a file. Counting from the second file's request gave the site up seconds too late.
Counting only open requests interrupted the silence for up to 37 s between paced retries.

Cost: if two files hang and no other file is being read, the site counts as silent although its other files work. The next query of such a file
is partial unless one of its reads ends within 0.35 s. A reader in that state gets fewer tasks until its hung requests end, within 30 s.

Tests: `site_that_answers_only_the_probe_is_silent_until_a_file_answers` and `first_response_of_any_file_gives_each_hung_file_a_retry` in `fedvar-storage`.

## A site whose only requested file hung

Found by the developer of that fix. The requests for one hung file and the probe look the same at such a site and at a healthy one. No rule
on them could pass both the expected failure and `hung_file_leaves_other_files_readable_and_the_site_responsive`, whose model was the same.

When one file has been silent for 3 s and no other is requested, the reader now requests one byte of the last other file that it has read, which can
be an index. If that hangs too, two files hang. Cost: one such request every 3 s from each reader, or one withheld permit.

That alone had no effect on real processes: two of the three readers had read no other file, and all must confirm a silence. Such a reader now
retries the file once after the probe's response, and reports a silence if that hangs too. The cost above then applies to one file. Without the
retry, a hang of 1 s was reported for 30 s. Queries of such a site now take 0.4 s in place of 9.8 s.

The test's control also failed: with 90 permits and a read every second, the reads of one hung file took every turn from the probe, and a healthy
site counted as silent. They now wait for the probe from three unanswered requests on, not from a quarter of the permits.

Tests: `site_whose_only_requested_file_hangs_is_silent_if_an_earlier_file_hangs_too`, `site_whose_only_file_hangs_is_silent`,
`short_hang_of_the_only_file_is_no_silence` and `file_of_a_removed_dataset_is_not_probed`.

## What remains

A reader that has at most half of its permits free sends no such request. Queries of the hung file then wait for their
timeout or their failed reads, as at a site whose other files answer. At a cap of 300, such a file was read again 16 s after its
recovery if its hung requests were never answered. With two files at a cap of 40, the silence can lapse for about 11 s between paced retries.
The expected failures are `site_whose_only_file_hangs_is_silent_after_a_burst` and `silence_of_two_hung_files_does_not_lapse_between_retries`.
