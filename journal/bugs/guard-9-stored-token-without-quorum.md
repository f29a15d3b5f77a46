# Stored tokens were checked against a stale catalog

Found by the tester of the known bugs (the revoked token) and the tester who followed the operator's leads (the valid one).

## Symptom and cause

The four monitoring routes fell back on the local catalog without a quorum. A cut coordinator so accepted a revoked token, and an emptied
one called a valid token revoked, which also ended the CLI's failover.

## Fix

A stored token always needs a barrier, and gets 503 without one. The configured admin token, the provider's tokens and the new
`--monitor-token-file` do not depend on the catalog, and keep working.

The audit middleware identified callers with the same extractor, and ran the route without an event if that failed. A quorum that returned
between the two checks would have let an action go unrecorded, so it now returns the 503 itself.

Cost: Prometheus needs the configured token to scrape during an outage, which is an upgrade step.

## Test

`test_status_opens_without_a_quorum`. It required the opposite for a stored monitor token, and now makes the same checks with the configured one.
