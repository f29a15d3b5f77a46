# The page deleted two watches, made duplicates and showed no new event

**Found** by an independent tester of 0.4. A double click on Delete also hit the row that moved under the pointer.

**Cause.** There was no confirmation, each click had a new idempotency key, and each view loaded once.

**Fix.** A modal confirmation precedes a deletion. The key is the answer's ID, so one answer has one watch. Watches, its badge and Recent reload every 10 s, and a hidden tab marks no event as seen.

**Test.** `tests/page/test_page_conditions.py`.
