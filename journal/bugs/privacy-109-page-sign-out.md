# After a sign-out, the provider signed the next person in as the first

**Found** by an independent tester of 0.4. It was seen in a browser against a stand-in provider. The user's name also stayed in the local storage.

**Cause.** The page's sign-out does not end the provider's session.

**Fix.** From a sign-out until the next successful sign-in, the authorization request has `prompt=login`. A sign-out empties the local storage, so the user's events show as new once more.

**Test.** `test_sign_out_makes_the_provider_authenticate_again`.
