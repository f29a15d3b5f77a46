# A move right after another got an undocumented 503

**Found by** a tester of the operator's tools.

**Symptom.** 27 of 60 consecutive moves at a cap of 1 got 503 `no_readers`.

**Cause.** The check read the grants once, before the site's new pool had a reader.

**Fix.** A move and `site check` wait up to 10 s for a reader, and the code is documented.

The test then failed once on a loaded machine with "this worker holds no permits": the coordinator had seen the grant before the worker.
The worker now waits up to 5 s for it.

**Cost.** Without any worker, the 503 takes 10 s.

**Test.** `test_site_check_waits_for_a_reader`.
