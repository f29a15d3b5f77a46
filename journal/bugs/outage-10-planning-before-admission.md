# One user's lists stalled a coordinator before admission

**Found by** the tester of access and input limits.

**Symptom.** With 48 concurrent lists of HGVS deletions that end one base past the contig, another user got no answer within 30 s.

**Cause.** Each entry read 100,000 bases and then failed, so it counted against no limit. Planning precedes admission and the
budgets, and a user could plan any number of lists at once.

**Fix.** A range's end is checked before its bases are read. A user's lists of over 1,000 entries are planned one at a time, so
other costly entries occupy one thread for each user. Beyond 64 waiting lists, the user gets 429.

**Cost.** One user's long lists are no longer planned in parallel. They still run in parallel. Shorter lists are not queued.

**Test.** `long_lists_of_one_user_are_planned_one_at_a_time`.

## Found by the tester of this fix

Lists of 1,000 ranges that fail for their ALT, after 100,000 bases are read, bypassed the queue and stalled the coordinator.
Planning now counts the bases that each entry reads. It yields after each entry of over 1,000, and those of a failed one count
against the limit of 16 MiB. Lists with over 200,000 such bases continue one at a time, over all users, so they can delay each other.

Test: `reference_bases_of_invalid_entries_are_limited`.
