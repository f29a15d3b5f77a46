# The sign-in dropped the ID token's groups, and identified the client twice

**Found** by an independent tester of 0.4. A restricted dataset was unconsulted, so a carried variant was "absent". Okta is reported to refuse `client_id` beside Basic credentials.

**Cause.** The first token that verified was used, and the body always had `client_id`.

**Fix.** Of the accepted tokens, the one with the most groups and then with a role is used. If one says that its groups were left out, another without groups is not accepted. A confidential client sends only its credentials. Groups that a provider has only at its UserInfo endpoint are still not read.

**Test.** `tests/page/test_page_sign_in.py`, whose provider now refuses a client that identifies itself twice.
