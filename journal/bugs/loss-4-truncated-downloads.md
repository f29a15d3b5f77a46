# A truncated download looked whole

**Found by** the tester of the operator's tools, behind a default nginx: `fedvar query --output` exited 0 with 49,152 of 1,000,000 rows
after a coordinator's crash. The tester of the clients then saw Python's `save()` write an empty file if a response ended within its head.

**Cause.** A streamed response signalled a failure only by omitting its last HTTP chunk. nginx sends HTTP/1.0 upstream, which has no
chunks, so it took the close for the end. Python's `http.client` does the same after a truncated head.

**Fix.**
- The command line, Python and the page send a random `Fedvar-End-Marker`. The coordinator appends it after the last byte of a query's or
  an audit log's export, and the client requires it. A backup has its own end frame, which `admin backup` verifies.
- A connection has a linger time of zero until it ends in order, so a kill or a failed HTTP/1.0 response resets it, and the proxy sees an
  error. This also protects `curl` and the clients of 0.2.

**Options.** Refusing HTTP/1.0 with 505 would break every deployment behind a default nginx. A row count proves nothing for the audit
log. A `Content-Length` needs the whole file first. Browsers do not expose trailers.

**Cost.** The clients of 0.3 refuse an export from a coordinator of 0.2, and try the next one. Each connection takes two more system calls.

**Tests.** The tests of truncation in `tests/clients/test_downloads.py`, and `test_failed_export_resets_an_http_1_0_connection`.
