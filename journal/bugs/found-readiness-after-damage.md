# `/readyz` stayed 200 after a copy was damaged

**Found by** a tester of the result store.

**Cause.** The check that a coordinator has its segments ran only after its start, so an operator could replace the disk with the other copy.

**Fix.** `/readyz` fails while a listed copy is missing or damaged, the disk is not full, and a reachable member has an intact copy.
Without the last two conditions, a load balancer would drop every holder of a segment that nobody can repair.

**Cost.** A load balancer drops a coordinator for the duration of a repair. It serves meanwhile.

**Test.** `holder_is_unready_until_it_has_repaired_later_damage`.
