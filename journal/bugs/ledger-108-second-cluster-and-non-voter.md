# A second cluster at outdated peers, and a forced non-voter

**Found by** an independent tester of 0.4, on real processes. Both were known from reading.

## `--force-new-cluster` on a non-voter

At a new RPC address, the command accepted a non-voter's directory, and the cluster had no result and no audit record. The role was looked up by the new address.

A directory now stores its address. That of a non-voter is refused at any address without `--allow-non-voter`. So is one of 0.4 at a new address, if its cluster has a non-voter.

## A second cluster

After `coordinator replace`, emptied coordinators at all addresses of the outdated `--peers` created a cluster, and gave 404 for acknowledged writes ([loss-14](loss-14-second-cluster.md)).

**Partly fixed.** No cluster of several peers is created while a node that has joined one has an open connection to the creator. Workers reconnect within the 600 ms for which it listens.

| Option | Verdict |
| --- | --- |
| Create a cluster only on a one-time command | Closes the rest, but breaks every script and unit that starts a cluster. An option would not do, because it stays in the unit. |
| Refuse `replace` until all members list the new address | Needs a rolling restart, which stops the cluster if the old voter is dead, and that is the usual case. |
| Let workers store the cluster's ID | Every restore would have to empty the workers too. |

**What remains.** If every worker has restarted too, and the later voter is down, the disks, options and messages are those of a first start. It takes the loss of two disks, and a start of the replaced coordinator.

**Cost.** To restore into emptied coordinators, the former workers must be stopped first, as the manual already says. They used to exit by themselves.

**Tests.** `test_non_voter_is_refused_at_a_new_address`, and `test_running_worker_prevents_a_second_cluster`.

## A second look

The remaining case has no fix inside the service. Take two histories: a first start of A, B and C, and a cluster whose C was replaced by D, after which A, B and C are emptied and started while D and all workers are down.
The three processes have equal disks, options and messages in both, so they act alike, and the first must create a cluster.

| Further option | Verdict |
| --- | --- |
| An option that forbids a creation, like etcd's `initial-cluster-state=existing` | The operator must edit the same line at the same time as `peers`, whose edit already closes the case. |
| A marker outside the data directory | A new machine lacks it too, and the supplied units can write nowhere else. |

## A third look

The argument holds, so the case is among the [assumptions](../../docs/internals/promises.md#assumptions). Its expected failure is deleted: it emptied all three coordinators without any `replace`, so it *was* a first start, and could never pass.
What the argument leaves open is to prevent that state, or to limit its harm.

| Option | Verdict |
| --- | --- |
| `peers` is reloaded on SIGHUP, and `replace` requires the new list | Closes the case for configuration files. With options on the command line it needs a restart beside a dead voter, and every script that follows the manual of 0.4 would fail. |
| An empty cluster stops while a node of another one calls it | It still gives 404 until that node returns, and one forgotten coordinator would stop a restore. |
| The nodes of one list must block every quorum of the first cluster | Chosen. It was the intent, and did not hold: see [ledger-112](ledger-112-two-replacements.md). |

So a second cluster needs the loss of at least half of the voters' disks, and the first one then acknowledges no write and renews no permit. The second has no site and no stored token, so it reads nothing,
and only the configured admin token gets its 404. `--force-new-cluster` on the surviving voter recovers the first.
