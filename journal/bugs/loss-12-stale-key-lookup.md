# A repeated idempotency key gave a stale state

**Found by** the tester with the history checker and the tester of the result store.

**Symptom.** At a follower whose barrier took over 5 ms, a repeated key gave `running` after the end, and rows after a release.

**Cause.** A provisional submission looked the key up before the barrier. Its result was used if the catalog's version was
unchanged, and endings and releases do not change that.

**Fix.** Unless the key is unused, the submission waits for the barrier and looks it up again. The commit checks an unused key.

**Option.** Waiting before every lookup would cost each new query at a distant coordinator a round trip.

**Cost.** A second lookup for a repeated key at such a coordinator.

**Test.** `lagging_coordinator_does_not_repeat_a_released_answer_for_its_key`.
