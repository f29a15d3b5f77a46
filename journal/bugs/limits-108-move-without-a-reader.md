# A hung site with a cap of 1 could not be moved for 51 s

**Found by** an independent tester of 0.4. It is [outage-45](outage-45-move-without-a-reader.md), which had been declared a limit.

**Cause.** The hung read holds the only permit, so the reader's successor has none, and the check of a move ran only on a worker with a permit.

**Fix.** The check of another server has its own reservation, and now also runs on a worker that waits for its permit. The earlier entry assumed that such a worker lacks the pause check. That was wrong:
it has a grant of zero permits, and with it the site's settings and a lease. A site now also has such a worker while a drained or crashed one holds all of its permits.

**What remains.** A move within one server needs the permit, for the cap. So does one at a site with `max_bytes_per_day`, of which the waiting worker has no share.

**Test.** `test_site_moves_while_its_only_permit_is_withheld`, which had been inverted to assert the refusal.
