# One wrong clock set the time of two restarted coordinators

Found by a tester who ran 400 seeds of the `queries` simulation. Seeds 123 and 196 of version 0.2 ended with "one clock has changed the cluster's time".

**Cause.** In both seeds, all coordinators had restarted, and two began to serve while the third was cut off or down. A node that had
heard from one peer only took the time of the older process, even if that was only the process's own wrong clock. This is read from the
seeds' logs; the same seeds draw other faults in later versions.

**Fix.** A node reports whether its time derives from several clocks, and a starting node adopts such a time whatever the uptimes are. If neither
has one, the last cluster time in their logs decides: a clock before it is wrong, and of two later ones the earlier wins.

**Options.** Refusing to serve while two clocks differ would let one wrong clock stop a cluster of two.

**Cost.** One field in the status. A clock that is behind by less than the length of the outage still wins, until a third coordinator answers.
No rule avoids that: a clock that is a minute behind a right one looks like a right clock beside one that is a minute ahead. The earlier clock
bounds the error by the outage, whereas the later one could expire every token.

**Test.** `agreement::two_nodes_that_restart_together_follow_the_clock_that_continues_the_log` in `fedvar-ledger` fails without the fix.
