# A revoked token finished its request

Found by the tester of access control.

## Symptom and cause

The holder of a stolen admin token sent the head of `POST /v1/tokens`, waited for the revocation, and then sent the body. The response
was a new admin token. Every route authenticated before it read the body, and never again.

## Fix

There are two waits, and each has one check that all routes share:

- The body extractor authenticates again, behind a barrier, when the body has ended. That covers routes that do not change the catalog,
  such as membership changes, `site check` and Beacon. Queries already pass their barrier after the body.
- Every compare-and-set of the catalog checks that the catalog which it replaces still has the request's token. That covers slow
  validations and downloads of references, and makes the check atomic with the commit. Creating a token was an unconditional commit,
  and is now a compare-and-set.

The token reaches the commit in a task-local value. A parameter was rejected because a new route could omit it. A registration that got
its 202 before the revocation continues; it was accepted while the token was valid.

Cost: one more barrier for each request with a body, other than a query. Tokens are created one at a time at each coordinator.

## Test

`revoked_token_cannot_finish_a_request` holds six routes at `100 Continue`, and one in its validation.
