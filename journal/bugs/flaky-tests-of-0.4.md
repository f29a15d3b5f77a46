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
The test now sends queries if 15 s have brought one to three reads. It still fails if no probe arrives by itself, which that run's log cannot exclude. Its assertion is unchanged.

`test_lower_limit_ends_the_stale_data` had once seen no `stale_sites`. It passed 12 further runs of its file, and the cause is unknown.

## The browser on two cores

With both suites on two cores, two of the first 399 Python tests ended in the browser's timeout of 30 s, while Rust's history and conformance tests ran. The suites now run in sequence there.
Raising the timeout was rejected, because the browser would still compete with four clusters.
