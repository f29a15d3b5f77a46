# Rotating certificates, and reaching more kinds of storage

## The problem

All nodes shared one key that was valid until 4096. SIGHUP ended a node, a change of the authority took 21 restarts, and an
expired certificate showed only at the next restart. Azure, proxies, client certificates and expiring cloud keys could not be used.

## Revocation

| Option | Why it lost or won |
| --- | --- |
| A CRL, which rustls can check | Signing it needs `ca.key`, which is offline exactly when a machine has just been stolen. It also needs one list for each of the two authorities of a rotation. |
| A list in the catalog | A revoked coordinator must be refused by Raft's own connections, and a worker learns the catalog only after it has connected. |
| `revoked.pem` beside `ca.pem` | Chosen. The operator already distributes that directory. |

The list is compared by public key. Comparing whole certificates would be wrong: negating `s` in an ECDSA signature gives a second
valid certificate without the authority's key.

Node connections live for days, so a check at the handshake revokes nothing. Each connection verifies its peer's chain again at
each reload. That check uses the time of the handshake: with the present time, the first node to get a renewed certificate would cut
its working connections to every node whose certificate had expired.

The connection is not closed at the expiry itself. That would turn an ignored alert into an outage of all nodes in the same second.

## Credential commands

A command line in the catalog would let an admin token run any program on every worker. The catalog holds only a file name, and the
worker's operator chooses the directory. reqsign's provider chains were not used for AWS, since the signer in use already works and a
default chain looks in places that nobody configured. reqsign signs for Azure.

Loading became asynchronous, because a command or STS can take seconds. The first version loaded in a spawned task that released the
lock itself. The second waiter then woke before the first, and `paused_site_gets_no_further_request` failed on the changed order of two
reads. The task now returns the lock to its caller.

## `If-Match`

Some WebDAV servers answer 412 to their own ETag. A per-site switch and a retry without the header were considered. Every response's
ETag is compared with the registered one anyway, so the header only saved the body of a read that fails. It is no longer sent.

## Not done: withheld permits after an nginx reload

A reload closes idle connections, and a request that is written at that moment ends with a reset. The client cannot tell that from a
server that read the request, reset the connection and goes on working: a reset acknowledges nothing that a delayed ACK would not
hide. A time limit, such as "reset within 250 ms", would be a guess about promise 3. The permit stayed withheld, until [a measurement](graceful-reload.md) showed
that nginx closes in order before the reset.
