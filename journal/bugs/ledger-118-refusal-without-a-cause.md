# Two of three coordinators gave 503 without its cause

**Found by** the simulation, once it drew the loss of a state and its checkpoint freely again: `commits`, seed 3204634.

**Symptom.** No disk had some committed entries, so the outage was right. Only the damaged voter said so. The others answered "no leader is elected" and "leader did not confirm the request in time" for good.

**Cause.** Both had joined Raft before the damage was noticed, and only a node outside Raft named what it waits for.

**Fix.** The error adds the message of each recovering member. That left the emptied voter, which has no log and therefore knows no member to ask. It adds the error of its own last survey.

## The check

A run must recover, with one exception. All of these must hold 60 s after the last fault, or for `permits` at its deadline:

- The schedule has damaged both copies of one coordinator's state, and the log or the disk of another.
- The first has purged an entry that is in no state, no checkpoint and no other log. The check decodes the simulated disks itself.
- Every coordinator refuses a read, and names the damage and `--force-new-cluster`.

Until then the clients go on, so a 404 or a wrong answer still fails the seed. Accepting any lasting 503 with such a message was rejected, because a needless refusal would pass.

**Tests.** `voters_that_run_raft_name_the_remedy_for_a_lost_state`, and the seed, which failed before each half of the fix.
