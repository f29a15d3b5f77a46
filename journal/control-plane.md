# Keeping overload away from the control plane

## Problem

At three times its capacity, commit `8b0b9a7` had 10 and 11 leader elections in 10 s, about 1,000 needless takeovers, and
almost no complete answer for 20 s after the load had gone. A Tokio runtime runs its tasks in order of arrival, so a
heartbeat waited behind thousands of queries. Each election made the coordinators unready, an unready peer counted as
dead, and its queries ran a second time.

## Options

| Option | Verdict |
| --- | --- |
| Longer election timeouts | Not built. Any timeout is exceeded by enough load, and failover gets slower. |
| A second port for control traffic | Not built. Every firewall rule and `--peers` list would change. |
| One listener on the control runtime, with data handlers spawned on the other | Not built. The control threads would still decrypt every result. |
| **One byte before TLS names the lane, and the socket moves to that lane's runtime** | Built. |

Raft, the grant service, the lease keeper and the pings run on two `control` threads. Log entries have a lane of their
own, so a large append delays no heartbeat. A peer that answers pings but is not ready keeps its queries for 2 s.

## The price: pings no longer see the queue

A ping used to wait in the worker's queue, and placement used its latency to find overloaded workers. The control
runtime now spawns a probe task on the data runtime every 20 ms, and the ping carries the median wait of the last five.
The lateness of a timer was considered first and dropped: Tokio puts a task that a timer wakes into the LIFO slot of the
thread that polled the timer, so it skips the queue that we want to measure. The probe passes the shared queue and, by
waking itself, the queue of one thread.

## Admission

The earlier limits compared the total of running queries with a limit. When a limit shrank below what a flood already
held, everybody was refused: 7% of the other users' queries. A limit now counts only the queries that a rotation of the
users would serve before the new one, which is how the workers order them. A user with one running query sees at most two
of each flood.

| Signal | Limits | Checked |
| --- | --- | --- |
| Queue delay above 80 ms | All running queries, down to 256 | Before planning |
| Queue delay above 10 ms | Each user's queries, down to 16, while a light user is active | Before planning |
| Late queries | Uncached queries, down to 128 | With the plan |
| A site's mean read above 1 s | Uncached queries, to twice its permits outside quarantine | With the plan |

There are two thresholds because one user's burst on an idle cluster is better queued than refused. Lateness used to limit
cached queries too, which is why a quarantine refused them.

Refusals cannot protect a site's link, which a few dozen region reads fill. The uncached tasks of a user with more than
16 of them therefore run in the batch class while a light user is active. That reuses the reserved permits, the window of
bytes and the thread priorities that already protect interactive reads from scans.

A window used to count as cached for 20 s after one answer from memory. A uniform flood in which absent variants need no
read would so mark most of the genome. A window now has a score, which an answer from memory raises by 1 and a read
lowers by 3.

## What this did not fix

Overload caused no election, but the service did not recover, and a flood still delayed the other users. `overload.md` and `floods.md`
have the causes, and the rules that replaced the two on queue delay.
