# Hung files delay a healthy file of their site

This is the remainder of [outage-31](outage-31-one-hung-file.md).

## Two hung files paced a healthy one

Found by the tester of the core: at a cap of 40, a healthy file was partial for up to 44 s, from 34 s after two others began to hang. Their requests
had become the losses of two files, which paced the whole site. Two files that `stalls.rs` already paces no longer do.

In a model with 12 seeds, the runs with more than one late read of the healthy file fell from 9 to 1. On real processes the gain is not
established: the healthy file was partial at 5 of 15 sites without this rule, and at 5 of 23 with it, for up to 47 s.

Cost: the losses of two such files neither pause the site's other requests nor mark the reader as failing. The effect on a site that then hangs wholly was not measured.

Test: `losses_of_two_hung_files_do_not_pace_a_healthy_file`, with the first 10 of those seeds.

## What remains

Below a cap of 20, a read and its hedge leave only the last quarter of a reader's permits, which is spread over 90 s so that a hung site recovers in the
promised time. A burst has the same effect for one turn at any cap. Probing out of turn would break that promise. The expected failure is
`hung_file_leaves_other_files_readable_at_a_cap_of_ten`.

At a cap of 40, two hung files can still delay a healthy one, and three delay most of its reads, because the site then counts as hung. The expected
failure is `two_hung_files_leave_other_files_readable_under_every_load`.
