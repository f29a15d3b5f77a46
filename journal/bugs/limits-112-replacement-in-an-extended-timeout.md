# limits-112: two registrations in an overload made a healthy site incomplete

**Found by** an independent tester of 0.5, by reading. The engine's model showed it.

**Symptom.** A query was partial with "a dataset of the site changed too late to be read within timeout_s", although its default timeout could still grow.

**Cause.** A query is not planned again in the last second of its timeout, if that would discard a complete site. An extended timeout grows by 1 s at a time, so it is always in its last second.

**Fix.** A replacement in that second first extends the timeout by a step, if the service's load has extended it or would now. The bound of 12 times its length stays.

**Test.** `replacement_during_an_extended_timeout_is_planned_again`.
