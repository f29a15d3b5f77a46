# Stale answers went on after a member denied access

Found by two independent testers of 0.4, with Apache, nginx and a mock STS, and with rolling restarts.

With `stale_if_error_s`, answers stayed `complete` for up to 7 days after a revoked client certificate, a removed role, or a 403 that restarts forgot.

| Cause | Fix |
| --- | --- |
| Only 401 and 403 were denials. Apache rejects a certificate with a TLS alert, which was a lost request, and nginx with 400. | Every rejecting status and every alert about the client is a denial. In TLS 1.3 the alert arrives with the first read, so both the handshake and the exchange check for it. |
| Without keys, no probe was sent, so the outage never ended. | A failure to load credentials is a denial, unless their issuer is unreachable or answers 408, 429 or 5xx. |
| A new reader inherited a confirmation from a reader that knew of a later denial. | That reader now sends none. |

The report suggested that every worker repeat the denials that it was told to the leader. That was not built: denials travel as ages, so each round trip
would move one later, until it passed the last confirmation and ended the stale answers of a true outage.

Cost: a `command:` secret that fails after its keys have expired ends stale answers, because its failure can be a denial.

**Tests.** `tests/sites/test_denials.py`. All four fail with 0.4.
