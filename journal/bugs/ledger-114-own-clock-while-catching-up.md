# One wrong clock set the time of a coordinator that caught up

**Found by** the simulation: `queries`, seed 3100065, one of about 500 on that code.

**Symptom.** A coordinator with a wrong clock returned on an older disk. It took the right time from the one peer that it reached, and then served with its own clock, 11,049 days earlier. It would have accepted expired tokens.

**Cause.** The median counts only the clocks of members. That peer had been removed and added again, and the third had not answered, so under a membership without that peer the node's own clock was the only one.
That became its previous time, and of two clocks the one nearer to the previous time wins. A trace showed that its first contact had given the right time. The rest is from reading, and the seed passes with the fix.

**Fix.** While a node has other members and no sample of any, its previous time runs on.

**Test.** `own_clock_does_not_decide_beside_a_member_that_was_never_reached`.
