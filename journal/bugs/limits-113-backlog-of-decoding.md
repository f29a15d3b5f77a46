# Admission does not see a backlog in a worker's decoding threads (open)

**Found by** an independent tester of 0.5; 0.4 has it too. 1,200 clients in a closed loop sent cached region counts with `min_dosage`, of about 40 ms of CPU each, to one worker with 2 decoding threads.
None got a busy response, and 2,400 of 2,417 answers were partial after 10 s. With 20 clients, all 222 were complete. The machine was starved, but 1,200 times 40 ms exceeds that timeout on two free cores too.

**Cause,** from reading. A worker's `queue_delay` is that of its network threads, and the read delay has only tasks that read a site. So both stayed near 0, and the window grew from 512 to 1,231.

**No fix was attempted.** The wait of interactive jobs for a decoding thread belongs in `queue_delay`. That signal steers every admission, so the change needs the runs of [the overload of cores](../overload-of-cores.md) again.
No answer is wrong, and the service recovers at once. No test shows it.
