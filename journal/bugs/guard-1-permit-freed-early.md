# A permit was freed while the site could still be working

Found by the tester of the known bugs (the 502, the reset) and the tester who followed the storage leads (the cut body).

## Symptom

At a cap of 6, a backend that works on for 5 s had up to 163 concurrent reads behind a stock nginx.

## Cause

Three guesses freed a permit:

| Guess | Why it is wrong |
| --- | --- |
| A 502 within 250 ms means that the store refused the connection. | nginx answers as fast when the store accepts the request and resets. |
| A body that ends without an error is complete. | A body without a length ends with a close, and a gateway can also end a chunked body early. |
| An orderly close and then a reset mean that the request is unread ([graceful-reload.md](../graceful-reload.md)). | A server can read, close in order, reset and work on. |

## Fix

`has_site_finished` is the one rule, for reads, probes and `site check`: no 502 or 504, and a successful body as long as its range.
A 429 or 503 frees its permit with any framing.

A closed connection frees its permit only if the site also reset it and never acknowledged the request (`SIOCOUTQ`). The earlier
journal entry had rejected that proof because it covers 8 of 101 crossings on loopback. It stays, although it needs one `unsafe`
call, because it covers exactly the requests that are on the wire during the close, and their share should grow with the round trip.
That was not measured.

## Cost

- A backend that is down behind a gateway now costs permits as a hung site does, and its recovery takes as long (docs/overload.md).
- A reload of nginx withholds the permit of each request that its kernel had acknowledged and that it had not read.
  `graceful_reload_of_nginx_withholds_no_permit` asserted the opposite, which cannot hold together with the cap. Its successor keeps the
  workload, and still requires that no read fails and that nginx's `limit_conn` never triggers, with a `max_read_duration_s` of 0.2.
  A second case, with 3,600 s, requires that at most the requests without a logged response have lost their permits.

## Tests

`gateway_error_withholds_the_permit_and_throttling_does_not`, `cut_body_withholds_the_permit_whatever_its_framing` and
`close_after_the_request_was_read_withholds_its_permit`. `request_that_meets_a_closed_connection_keeps_its_permit` and
`throttling_without_a_length_keeps_the_permit` guard the other direction.

The test of the close at first passed without the fix too: its read failed before the 0.5 s after which a permit was freed. It now reads again after that.
