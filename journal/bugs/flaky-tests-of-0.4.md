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
