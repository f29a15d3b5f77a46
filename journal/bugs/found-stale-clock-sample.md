# Two clocks that were wrong one after the other moved the cluster's time

One coordinator's clock was corrected, and 20 ms later another's stepped in the same direction. The cluster's time jumped, which resets
daily byte limits and rejects valid tokens, although at most one clock was wrong at any moment.

**Cause.** A node samples each peer every 200 ms. The median combined the first clock's last wrong sample with the second clock's new one.
If the first node was unreachable, its wrong sample stayed indefinitely.

**Fix.** A node notes when it sees any clock, its own included, change by more than 5 s against its monotonic clock. A sample that was
requested before that moment counts as the previous cluster time until it is replaced. The remaining samples all held at that moment, so
a majority of them is a majority of simultaneous clocks. The time of the request counts, because a delayed response can carry an old reading.

| Option | Why not |
| --- | --- |
| Drop samples above some age | No age is short enough for 20 ms, and a dead node beside a wrong clock would leave two samples. |
| Delay each step of the median by a second | An unreachable node's sample outlasts any delay. |
| Sample again once the median has stepped | The new samples are not simultaneous either, so a third wrong clock passes. |

**Cost.** The cluster follows a real step of all clocks after two pings instead of one. No message changes. While the previous time is the
median, it must not be stored again in each call: that drops the fraction of a millisecond, and would stop the time of a busy node.

**Limits.** A node cannot see a step before its first sample of a peer, so first samples count at once. Delaying them would let a starting
node follow one wrong clock for longer. A clock that is corrected and wrong again between two pings counts as wrong throughout.

**Test.** `agreement::time_steps_only_if_a_majority_of_the_clocks_is_off_simultaneously` in `fedvar-ledger` fails without the fix.
