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

**Open.** If every worker has restarted too, and the later voter is down, the disks, options and messages are those of a first start. It takes the loss of two disks, and a start of the replaced coordinator.

**Cost.** To restore into emptied coordinators, the former workers must be stopped first, as the manual already says. They used to exit by themselves.

**Tests.** `test_non_voter_is_refused_at_a_new_address`, `test_running_worker_prevents_a_second_cluster`, and the expected failure `test_emptied_peers_create_no_second_cluster_without_a_worker`.

## A second look

The open case has no fix inside the service. Take two histories: a first start of A, B and C, and a cluster whose C was replaced by D, after which A, B and C are emptied and started while D and all workers are down.
The three processes have equal disks, options and messages in both, so they act alike, and the first must create a cluster.

| Further option | Verdict |
| --- | --- |
| An option that forbids a creation, like etcd's `initial-cluster-state=existing` | The operator must edit the same line at the same time as `peers`, whose edit already closes the case. |
| A marker outside the data directory | A new machine lacks it too, and the supplied units can write nowhere else. |
