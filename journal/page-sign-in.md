# The page signs in with an authorization code and PKCE

This entry was written afterwards, from the code and the commit `4f369719`. They record no other option that was built, and no measurement.

**Problem.** With `--oidc-issuer`, the service accepted a provider's tokens, but a user of the page had to paste one.

| Question | Decision | Reason in the code |
| --- | --- | --- |
| Who keeps the state and the verifier? | The page, in its tab's session storage | Any coordinator can then redeem a code. |
| Who calls the token endpoint? | The coordinator, at `POST /sign-in/token` | A provider need not allow cross-origin requests, and a client secret must not reach a browser. |
| Which token does the page get? | The access token if the service accepts it, and otherwise the ID token | None is given. Each passes the check of every other bearer token first. |
| What bounds that open route? | 32 grants at a time for each coordinator, and 32 KiB for a body | Anybody can send a grant, and each becomes a request to the provider. |
| Is a failed grant repeated? | No. After a failed renewal, the old token is used until the service refuses it. | A code and a refresh token can be used only once. |
| How does a sign-out reach other tabs? | It changes a random ID in the local storage, and credentials with another ID are ignored. | Every tab sees that, also one that was frozen or discarded meanwhile. |

The page renews a token 30 s before it expires, or after half of a shorter lifetime. It removes the provider's response from the URL before it checks `state`.

## Evidence

`tests/page/test_page_sign_in.py` drives a browser against a local provider: a public and a confidential client, a renewal, a wrong `state`, a wrong code, a refusal,
and a sign-out with three tabs. No test uses a real provider.

## Limits

- The bearer token and the refresh token are in the session storage, so any script of the page's origin can read them.
- A sign-out neither revokes them nor ends the session at the provider.
- The request has no `nonce`. Only `state` and the verifier bind a response to its tab.
- A coordinator loads the provider's endpoints once.
