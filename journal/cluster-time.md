# One node's clock and settings

## Problem

A follower whose clock was 500 days ahead deleted every stored token, one that was behind accepted expired tokens, and a step of the
leader's clock reset a site's daily limit. A node with a short retention deleted the audit log once it led.

## Options

| Option | Outcome |
| --- | --- |
| The leader's values, through the log | The wrong node leads sooner or later. |
| A monotonic ledger time only | It stops during an outage, and token expiry, OIDC and UTC days need the real time. It stays in use for retention. |
| Settings stored by an admin command | Safe, but every existing configuration file would silently stop applying. |
| The median over the voters, at each node | Chosen. The pings already carry a status, and no log entry is needed. |

A voter's last sample keeps counting, advanced by the local monotonic clock. Otherwise a dead node and a wrong clock together would
leave two samples. An even number of clocks has two medians; the one nearer to the previous result wins, and a starting node takes its
previous result from its peers. At first it took that of the first peer, and counted only voters. 2 of 48 simulation seeds then had a
wrong time after two nodes restarted together. Now non-voters count too, and a majority of all known clocks overrules the peers' results. A voter whose settings are unknown counts as keeping everything.

# Recovery without a majority

`--force-new-cluster` only appends two entries at a higher term, after it has changed the cluster's ID, so it can be repeated. It keeps the
grants: the former workers' permits are quarantined as after a crash, and the daily limits stay.

A survivor can lag, so IDs may exist that it has never seen. Advancing the ledger time by the elapsed wall time would tell them from
new ones, but would expire what the survivor holds, and trust one clock. An ID has a checksum, so a valid one was almost surely issued:
after a recovery, every unknown valid ID gives 410.
