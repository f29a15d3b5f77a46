# Emptied first peers created a second cluster

Found by the tester of the known issues. A cluster of three grew to five. When the first three restarted with empty directories before the
other two, they created a new cluster and gave 404 for acknowledged queries and datasets.

**Cause.** Their `--peers` still listed only themselves, so their start looked like the first one. No delay can tell the two apart.

**Fix.** `coordinator add` of a voter is refused until every reachable member lists it. Emptied members then wait for that voter.
`replace` is exempt, because it must work while a voter is down, when a restart of another would stop the cluster.

**Options.** Creating a cluster only on a one-time command would close the rest, but would change every first start.

**Cost.** Adding a voter takes a rolling restart. The `replace` of 0.2's command looks like an `add`, and is refused in the same way.

**What remains.** After a `replace`, or a growth under 0.2, empty coordinators at every address of an outdated list still create a cluster.
No fix is possible while a first start needs no command: their disks, options and messages are exactly those of the first start, unless a later
member runs and calls them. It takes the loss of a majority of the voters' disks, and a start of the replaced coordinator.

**Test.** `recovery::voter_is_added_only_once_every_member_lists_it` fails with the binary of 0.2.

**Found by the tester of this fix.** With a voter down, the refusal advised the very restart that stops the cluster; it now names that voter and
`replace`. And `replace` with a mistyped old address added a voter past the check; the command now checks the address first.
`refused_membership_change_or_restore_names_a_safe_remedy` covers both, and the bare 404 of a restore at a coordinator of 0.2.
