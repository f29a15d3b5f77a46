# Cut links and hung sites

## Problem

At `8b0b9a7`, health was known for each worker only. A worker that was cut from one site kept its tasks, and 13-15% of the
answers were partial. A hung site made every uncached query wait 10 s, and scans 600 s. A coordinator that was cut from
all workers stayed ready, and ended 6-8% of all queries as partial.

## Health for each pair

Every ping reply lists, for each of the worker's sites, whether it is failing, how long all requests have been unanswered,
and when the last bytes arrived. A reader is failing after three failures in succession, or after a silence of 500 ms plus
four median latencies. New tasks avoid it at once. Its open tasks are repeated elsewhere only after 1.5 s, because false
suspicions on a starved machine once collapsed a cluster (`worker-failover.md`). If all readers fail, none is avoided,
since moving tasks would only lose caches.

An avoided reader gets no tasks, so it would never notice a recovery. It sends a probe of one byte, under a permit.

A circuit breaker at the worker, which fails reads at once, was considered and not built. The worker does not know
whether a query has the default timeout, and it cannot tell its own cut from a hung site. The coordinator knows both. It
still sends the tasks, and gives the site up if they are unanswered after 350 ms, so cached answers stay complete.

## Permits during a hang

A request that hangs costs its permit for 30 s plus `max_read_duration_s`. The old rule spent the last quarter on one probe
every 5 s, which exhausts a reader of 9 permits in 10 s and leaves the site unread for 80 s. The last quarter is now spread
evenly over the whole loss, and the readers take turns by their index in the group. Before that, requests to a silent
site are spaced by a third of the silence, so that most permits are still free at the recovery.

## A coordinator without workers

"No worker answers" does not show whose fault it is: if all workers are down, answers must still end as partial. The
coordinator therefore asks its peers how many sites have had no reader answer *since its own trouble began*. A plain
comparison of current counts would be wrong for up to one ping interval after each crash. If a peer has fewer, the
coordinator is unready and offers its queries to that peer. It also commits and offers each new query, instead of
answering 503, so a client that knows one URL is still served.

## Cuts on one machine

Network namespaces need root, and a slow disk would need cgroups as well. Nodes instead take a hidden `--fault-file`, which
stalls their sockets to given ports and delays their syncs. A stalled write fails after the socket's `TCP_USER_TIMEOUT`. The
TCP handshake still succeeds, so real cuts were also run on separate machines.

## A site whose readers are all cut from it

To its readers, this looks exactly like a site that is down, which is far more common. None of the first three options was built.

| Option | Verdict |
| --- | --- |
| Replace the failing readers | An outage would then rotate the group and empty the caches, which are what still answers during it. |
| Add a fourth reader | It is not failing yet, so it gets every task, cached ones included. It also takes permits that the others save for probes. |
| Let every worker try a TCP connection | That reaches a site without a permit. |
| **Give one other worker one permit and no tasks** | Built. It probes once a second, and replaces a reader after five responses. |

Five responses, not one, because after an outage the candidate can be the first to be answered. A hung site keeps each candidate's
permit, so candidates together get only half of the unassigned tenth. The exchange leaves two workers with unequal numbers of sites, and
the balancing would undo it, so a group is not balanced while any worker has lost contact with its site.

The first version tested the candidacy in place of the lease before it gave out a reader. The test that a lease may not end during a connect caught that.
