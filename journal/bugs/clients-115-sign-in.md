# The sign-in dropped the ID token's groups, and identified the client twice

**Found** by an independent tester of 0.4. A restricted dataset was unconsulted, so a carried variant was "absent". Okta is reported to refuse `client_id` beside Basic credentials.

**Cause.** The first token that verified was used, and the body always had `client_id`.

**Fix.** The access token is used unless only the ID token has all groups and the role. That sign-in is not renewed, because a renewal can lack an ID token. If neither token has all claims, or their users differ, the sign-in is refused with that cause. The first fix took the token with the most groups at each grant; its tester lost an admin's role, and the groups at a renewal. If one says that its groups were left out, another without groups is not accepted. A confidential client sends only its credentials. Groups that a provider has only at its UserInfo endpoint are still not read.

**Test.** `tests/page/test_page_sign_in.py`, whose provider now refuses a client that identifies itself twice.
