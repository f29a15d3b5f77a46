# One researcher could fill the disks or take the whole quota

**Found by** the testers of access control and of the result store.

**Symptom.** 19 lists of invalid entries left 136 MiB in the audit log, for 19 variants of the budget. Running each query twice and
releasing the first stored 26 MiB under a quota of 8 MiB.

**Cause.** The budget counted only valid loci, and the log keeps the whole request. A release credited shared chunks to its user
although another query used them, and the rewrite corrected only the total.

**Fix.** A request costs at least one variant for each 64 bytes beyond its first KiB. A release names its shared bytes, and those
that the rewrite keeps count against their releasers again, in proportion. Crediting them only at the rewrite was the alternative,
but then the release of a small result would free no quota at once.

**Failed attempt.** With only that, the script still stored 26 MiB, because its segment stayed open and was not rewritten. Now
1 MiB of released chunks seals a segment that needs a rewrite, and they count until it has happened.

**Cost.** A field of command version 3. Such releases free their quota only with the rewrite.

**Tests.** `invalid_entries_count_against_the_budget_by_their_size` and
`released_chunks_that_another_query_uses_stay_in_the_share_of_their_user`.

## The total of one user's audit records

**Cause.** The budget bounds a rate: 2,000,000 requests of 1 KiB add 2 GB an hour at each coordinator, for 400 days.

**Fix.** Audit segments count their compressed bytes by owner, as the other segments do. A coordinator refuses a user whose bytes
exceed its free space above `--min-free-disk-mib`, so one user takes at most half of that space.

**Options.** Any fixed limit is too large for a small disk, or refuses a portal that sends all of its queries as one user.

**Cost.** Such a user is refused until space is added or records expire. Records count from their archival, up to 10 minutes after
the query, and those that version 0.2 archived count for nobody.

**Test.** `user_whose_audit_records_exceed_the_free_space_is_refused`.
