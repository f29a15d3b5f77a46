# A waiting query idled after its sites had returned

**Found by** the history check, seed 54012, although no check failed: the run ended 150 s after its load. One list with `wait_for_sites` made no read for 138 s while every site was healthy.

**Cause.** The delay before the next round was the duration of the previous round. That keeps a site that fails late from being busy all the time. But this round had lasted
138 s because of a slow site, which answered. The three awaited sites had failed within seconds. With the timeout of a large plan, such a delay can be 10 minutes.

**Fix.** The delay is the time at which the round's last site failed.

**Test.** `test_slow_site_does_not_delay_the_next_round_of_another`, which fails without the fix. The history check has no bound for this delay.
