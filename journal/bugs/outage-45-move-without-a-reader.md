# A hung site with a cap of 1 could not be moved for a minute

**Found by** a tester of the site move.

**Symptom.** With several workers, moves got 503 `no_readers` from 30 s after the old server began to hang, for up to `max_read_duration_s`.

**Cause.** Without an unassigned permit, a silent reader is replaced after 30 s. Its successor gets the permit only when the withholding ends,
and the check of a move runs on a reader.

**Not fixed.** The check's request has its own reservation, but its pause check and byte limits come from a grant. A worker without a grant has neither.
An earlier move would give no earlier answer: the withheld permit also counts against the site at its new URL.

Two related delays are needed for the cap. A move within one server waits for the site's permit. A check that the new server leaves
unanswered keeps its reservation, so moves to that URL get 429 until it expires.

**Test.** `test_site_moves_while_its_only_permit_is_withheld` is expected to fail.

It was [fixed in 0.5](limits-108-move-without-a-reader.md), and that test passes.
