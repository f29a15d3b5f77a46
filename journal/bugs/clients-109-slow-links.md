# A second interruption ended a download, and a slow uplink ended an annotation

**Found** by an independent tester of 0.4. An export into `less` was truncated, and 18 concurrent uploads at 2 Mbit/s each fell below the coordinator's least rate.

**Cause.** The retry deadline started at the first failure and was never renewed. The uploads' concurrency was fixed, and 408 was final.

**Fix.** In both clients, an attempt that received a part of the body renews the deadline; five successive ones that get no further than an earlier one end that, so a proxy that always cuts cannot loop forever. After a 408, the concurrency halves down to one.

Limiting only the uploads does not work: the socket's buffer takes a whole batch, so a client cannot see when one has left.

**Test.** `test_download_is_repeated_after_a_late_second_interruption`, `test_batch_whose_upload_was_too_slow_is_repeated` and `uploads_fail_only_if_one_alone_is_too_slow`.
