# A site whose files had all hung stayed incomplete long after its recovery

Found by the tester of the core, as a regression of outage-31. Three files hung for 40 to 70 s at a cap of 40, and the probe got 404.
Answers were partial for up to 43 s after the recovery, against a promised 11.4 s.

## Cause

The last quarter of a reader's permits should last for 91 s, at one request in each turn. It was spent early in two ways.

- A request for a file that was known to hang did not count as the turn's request, so the next read took a second permit at once.
- The probe's 404 reset the count of unanswered requests. The first read of another file then took up to three permits with its hedges.

## Fix

Such a request now takes the turn if the site is already overdue. No read gets a hedge while half of the permits are held by requests for overdue
files that started after the last byte of any file. If more than two files are then unanswered, the turns continue after a 404.

In the reported case, with 3 and 6 workers, 10 of 16 sites took 18 to 39 s before. Now one takes 19 s, and the others under 15 s.

Cost: in that state, a stalled read of a healthy file has no hedge until a file answers, and beside three hung files its reads wait for a turn.

Four attempts failed. Without the rule for more than two files, 8 of 11 sites were still late on real processes.
Counting those requests in `is_saving_from_hedges` missed the hedges that wait for a permit. Separate turns for the retries of
hung files had no effect with three files, and raised the longest recovery with two from 17 to 21 s in a model. One retry for each 404, in place of one for each
file, was dropped because it can go to a file that nobody reads.

Tests: `site_that_answers_only_the_probe_is_read_within_two_turns_of_its_recovery`, `no_read_is_hedged_while_hung_files_hold_half_of_the_permits` and
`answered_probe_does_not_free_the_last_quarter_of_the_permits_beside_three_hung_files` in `fedvar-storage`.

## What remains

Each reader counts its turns from its own latest request, and a 404 shifts that by several seconds, so the turns of two readers can coincide.
Shares that grow during the hang shift it too, and five 404s still confirm a candidate. Two hung files are paced separately, and were read again up to
25 s after their recovery.
The expected failure is `site_that_answers_only_the_probe_is_read_within_the_promised_time`.
