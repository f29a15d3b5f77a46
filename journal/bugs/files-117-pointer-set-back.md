# An overlapping run set `latest` back

**Found by** an independent tester of 0.4. In a bucket, a run without changes overwrote the pointer to a version that another run had just added.

**Cause.** It wrote the number that it had listed at its start.

**Fix.** `latest` is written only if it differs from the newest version that is listed now, and the listing is repeated after each write. Conditional writes would also close the race between two new versions, but not every S3 server has them; the manual still asks for one update at a time.

**Test.** `pointer_names_a_version_that_another_writer_has_added`.
