# Another network's token could list records, and a logout token was a bearer token

Found by an independent tester of 0.4, by reading seqr's source and the OpenID Connect specifications, and shown against a mock.

seqr sends one token to every node of its network. The only way to accept it was `--oidc-issuer`, which opened the whole API to each of those nodes and replaced
the institution's sign-in. `--vlm-issuer` and `--vlm-audience` now name a second provider, whose tokens only `/vlm/match` accepts.
Restricting all client-credentials tokens to that route was the alternative without an option. Providers mark them differently, and it would have locked out service accounts.

A logout token has the issuer, audience and subject of an ID token. Its `typ` is optional, so the check is for its required claim `events`.

**Tests.** `tests/operations/test_restricted_tokens.py`.
