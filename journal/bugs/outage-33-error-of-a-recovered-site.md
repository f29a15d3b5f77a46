# A recovered site stayed "failing" until its next read

Found by a run of `hung_site_gives_an_interim_result_and_then_prompt_partial_answers` that waited 120 s for a healthy status.

A probe that was sent just before the recovery could fail after the next probe had succeeded. Its error went into the status, but one failure
is below the three that start the probes, so nothing cleared it.

A reader now probes for as long as it reports such an error. Cost: one probe after a failure that no read follows.

Test: `site_is_reported_as_healthy_after_its_hang_without_a_read`.
