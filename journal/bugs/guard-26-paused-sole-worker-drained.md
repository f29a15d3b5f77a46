# The sole worker could be drained while it was paused

**Found by** a tester of the operator's tools.

**Symptom.** The drain gave 204. The worker returned drained, and every answer was partial until `undrain`.

**Cause.** `is_last_worker` required that the worker itself could be given permits.

**Fix.** The drain of an undrained worker is refused unless a worker at another address can be given permits.

**Cost.** While all workers are down, start one before you drain another.

**Test.** `test_paused_sole_worker_is_not_drained`.
