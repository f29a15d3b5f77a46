# One client could take all upload memory or all connections

**Found by** the tester of access control, and a tester who followed up leads.

**Symptom.** Four uploads with 1 to 4 spaces after `Bearer` took the whole budget of request bodies. Beacon requests with no token
and a stalled body held every connection for 10 s.

**Cause.** The budget's holder was the raw header. Beacon's routes read the body before they reported the failed authentication.

**Fix.** The holder is the token's digest. Beacon reads a body only after the authentication.

**Cost.** Beacon's 401 for a `POST` no longer repeats the body's parameters. A user with several tokens has a share for each.

**Tests.** `spellings_of_one_token_have_one_holder` and `beacon_reads_no_body_of_a_request_without_a_token`.
