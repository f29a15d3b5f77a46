# The HTTP layer: limits and cost

## Problem

No client may exhaust a coordinator's memory or connections, and the checks must stay negligible at 10,000 queries/s.
Figures are from a 32-core machine that other jobs shared, at a load average of 20 to 105.

## Slow request heads

hyper's `header_read_timeout` also runs while a kept-alive connection is idle. At 10 s it would close pooled connections that
clients are about to reuse, and a POST that meets a closing connection fails. So that timeout is 120 s, above the idle timeout of
common clients, and a socket wrapper allows 10 s from the first byte of a head. At the connection limit, idle connections are closed.

## Bodies

A limit for each body does not bound their sum: 300 bodies of 4 MiB are 1.2 GiB. Bodies over 32 KiB therefore draw from a budget,
as their bytes arrive. Reserving `Content-Length` at the start was rejected, because a client could then hold the budget without
sending anything. A response holds its part until hyper has written it (`Bytes::from_owner`).

The first version had three faults.

| Fault | Found by | Fix |
| --- | --- | --- |
| The deadline was 10 s plus the size at 64 KiB/s, so a body that sent 4 MiB at once and stalled held its memory for 74 s, and a dataset body for 17 minutes. | The slow-client test took over 60 s. | Also time out after 10 s without a byte. |
| One token could take the whole budget, and Beacon read a body before it reported a missing token. | Reading the code | A token gets a quarter, or one body; an unauthenticated request gets none. |
| 64 MiB of `{"path":"a"}` parses to 5 million entries of 72 bytes before any limit applies. | Arithmetic | A first pass counts the entries as `Vec<IgnoredAny>`, which allocates nothing. |

Peak resident memory in the tests, over five runs of the dev build:

| Input | Coordinator | Worker |
| --- | --- | --- |
| A declared body of 1 TB, an endless chunked body, a 1 MiB head, 5 million files, an index and a manifest that inflate to 1 GB | 112 to 148 MiB | 283 to 314 MiB |
| 300 stalled bodies of 4 MiB, 100 half heads, and a client that reads nothing | 263 to 362 MiB | 27 to 53 MiB |

The stalled bodies cost two to three times their 128 MiB budget, probably because the budget counts bytes and not the capacity
of growing vectors.

## Cost of a request

`wrk -t2 -c128 -d3s` at one of three coordinators, release build, three alternating rounds. The figure is the CPU time of all three
coordinators for each request, in microseconds.

| Route | HTTP | HTTPS |
| --- | --- | --- |
| `/healthz` | 24.5, 23.3, 24.8 | 32.0, 31.0, 30.1 |
| `/v1/identity`, stored token: adds the read barrier, a hash and JSON | 50.4, 52.7, 54.5 | 67.8, 66.0, 73.1 |
| `/v1/identity`, RS256 JWT | 52.1, 58.3, 58.0 | 69.1, 71.4, 74.5 |

TLS on open connections adds 5 to 19 microseconds, and authentication with its barrier 26 to 43. Together with HTTP that is 0.7 of
a core at 10,000 requests/s; the slowest round served 20,700 requests/s. A JWT costs about as much as a stored token because its
verified claims are cached by its hash. The cache belongs to the key set, so a withdrawn key takes its tokens with it. Verification
without the cache was not measured.

## Metrics of workers

Adding the workers' series to every coordinator's `/metrics` would triple each sum, and adding them only at the leader would make
them appear and vanish. They have their own route, `/metrics/workers`, which is scraped once.
