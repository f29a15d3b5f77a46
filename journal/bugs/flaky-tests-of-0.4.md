# Tests that failed once in a few runs of CI

## A site check reported a healthy site as unreadable

`test_site_check_waits_for_a_reader` pauses the only worker, starts a check, and resumes the worker. Once, the check ended with "no permits".

| Option | Outcome |
| --- | --- |
| The worker waits for a grant before the first read | It was there, and covers only the start. A resumed worker can still hold its old grant, which the next heartbeat ends. |
| The coordinator also repeats the call | It was added on the guess that the grant had not arrived, which the first wait already covered. Deleted. |
| The worker repeats the whole check while it lacks permits, for 5 s | Chosen, and it replaces both. It does not repeat while a request may be open at the site. |

`site_check_outlasts_a_grant_that_ends_between_its_reads` shows that sequence in virtual time, and fails without the repetition. That the run of CI had this sequence is inferred.

## A refresh of the status pushed the focused button out of the viewport

A browser's scroll anchoring holds the first visible element, so a warning that appears between it and the focused button moves the button. At the width of a phone, one warning takes many lines.
The status now scrolls by the focused button's movement. `overflow-anchor` on the other cards was rejected, because it has no effect within the focused card. The test now injects
a long warning, and fails at both widths without the fix. Which text changed in the run of CI is not known.

## A denial was followed by fewer than four probes

`test_one_denial_ends_the_stale_data_of_all_readers_and_hot_blocks` waits for four reads after the site starts to deny, without sending a query. Eight traced runs had 33 to 35 failed reads before that,
and 6 or 7 probes within 1.6 s after it. One run of CI, at a load of 100, had 7 failed reads in all, and waited for 120 s. The inferred cause is that no breaker had opened, so the first response ended the probes.
After 15 s, one read now suffices, so fewer denials must end the stale data. The test still fails if no probe arrives, which that run's log cannot exclude.
My first version sent queries to cause the missing reads. A second reader showed that they could fetch the denial themselves, and hide a probe that tells no other reader.
Another reader has since compared the final form with the first. Its assertions are the same, and it gives the service fewer denials, so it is at least as strict about the stale data.
It no longer shows that probes come soon. `reader_in_an_outage_finds_a_denial_without_a_further_read` now does, in virtual time: within 2 s, after 1 to 8 failed reads and outages of 0.5 to 20 s.

## An answer was partial although a reader had stale data

`wait_for_hot_block` twice saw no `stale_sites`, and 12 runs of its file did not. The suspicion was a missing mark, but the second failure printed a partial answer, just after a breaker had opened.
A task avoids a reader that reports the outage while others do not, even in a retry. If that was the only reader with the data, all three attempts went to the other two.
At a site with `stale_if_error_s`, the third attempt now goes to a reader that has not had one. Doing so from the second was rejected, because it delays a task whose readers are cut from a healthy site.
`reader_with_stale_data_is_asked_although_it_reports_the_outage` shows the sequence. That the two failures had it is inferred.

## The browser on two cores

With both suites on two cores, two of the first 399 Python tests ended in the browser's timeout of 30 s, while Rust's history and conformance tests ran. The suites now run in sequence there.
Raising the timeout was rejected, because the browser would still compete with four clusters.
