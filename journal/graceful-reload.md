# Permits after a site's graceful reload

## Problem

`nginx -s reload` closes idle connections. A request that crosses the close gets no response, so its permit was withheld for
`max_read_duration_s`: 3 of 8 permits for 60 s in a user's trial. The permit may be freed only if the server is known not to work on the request.

## What a client sees

Eight TLS clients in Python read a 50 kB file from nginx on loopback during 20 reloads, which closed 162 of their connections. The clients
looked at each socket before the next request, and peeked at the first bytes after it.

| The close | No pause between requests | 5 ms between requests |
| --- | --- | --- |
| was seen while the connection was idle | 71 | 147 |
| was announced by `Connection: close` | 3 | 2 |
| crossed a request that the server's kernel had acknowledged | 81 | 12 |
| crossed an unacknowledged request | 7 | 1 |

Every crossing began with a record of 31 bytes, the size of `close_notify`, and none with a reset. An earlier analysis had assumed a bare reset, and given up.

## Options

| Option | Result |
| --- | --- |
| Free the permit if the close comes within a short time | A guess. A middlebox can reset a connection and forward the request. |
| Free it if the request is unacknowledged after the FIN (`SIOCOUTQ`) | A proof, and it was written first. The measurement showed that it covers 8 of 101 crossings on loopback. It also needs `unsafe`. |
| Keep connections from looking idle, by sending the first bytes of the next request early | Not built. To other servers it looks like an attack. |
| Free it if an orderly close is followed by a reset | Chosen. |

A kernel resets a closed connection that has, or later gets, unread bytes. A server that has read the request and closes in order causes no
reset, and an abort or a middlebox's reset has no orderly close before it. So the two together show an unread request, in both kinds of crossing.
The exception is a server that reads a request, sends `close_notify`, aborts the socket and keeps working; `docs/cap.md` states that assumption.

Our own `close_notify` would cause the same reset, so the connection is not shut down. After 0.5 s, one write shows whether a reset has
arrived. The read is retried at once under another permit. A proxy that hides the reset leaves the permit withheld, which is safe.

With eight busy permits and six reloads, the test ended with withheld permits before the change, and with none after it.

The exception turned out to break the cap, so the second option has replaced the fourth: [guard-1-permit-freed-early.md](bugs/guard-1-permit-freed-early.md).
