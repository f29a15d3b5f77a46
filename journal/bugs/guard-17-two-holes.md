# Two stated holes in the cap

Found by reading the docs. Neither was reproduced on real processes before; the first now has a test that shows it.

## A pause between the lease check and the write

The write then arrives after the permit has moved. A reserve covers it, but a third of a cap of 2 was rounded down to no reserve. A cap of 2 now
has one (`silent_worker_keeps_its_permits_for_the_quarantine_and_then_a_reserve`).

Cost: after a reader's host is lost, such a site has one permit until the worker returns, is replaced or drained, or 24 hours pass. The test of
paused workers therefore waits for one permit at that cap, not two. Its check of the cap is unchanged.

The hole cannot be closed at a cap of 1, or when silent workers hold every permit. The coordinators see the same silence from a dead worker and a
paused one. If they ever move its last permit, the late write is one read too many; if they never do, a crash ends all reads of the site. Only the
receiver can refuse a late request, and a range server has no such check. A timer signal that closes the socket would cover SIGSTOP, but not a virtual
machine that is paused inside the system call, and was not built. `cap_of_one_stays_reserved_for_a_worker_that_may_be_paused` is the expected failure.

## One server under two host names

No observation by a client decides whether two names share a cap:

| Evidence | Why it does not decide |
| --- | --- |
| Equal addresses or certificates | The buckets of unrelated members share both at one object store, as do the hosts behind one gateway. Each has its own cap. |
| Different addresses | One server can have several, or be behind two proxies. |
| Equal paths, sizes and validators | A mirror has them too, and has its own cap. |

A refusal on any of them would reject ordinary federations, and still miss cases. Each registration declares a cap, so two declare the sum.
`test_cap_of_server_with_two_hosts` stays an expected failure.
