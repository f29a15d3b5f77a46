# Back showed a signed-out user's page

**Found by** the tester of the page, in Chromium.

**Cause.** The back/forward cache restores a document with its state, and signing out in a later document cleared only that one.

**Fix.** On `pageshow`, the page signs in anew if the tab's token is not its own, which removes every component with the user's data.
`Cache-Control: no-store` would leave that to each browser, and lose the form of a user who is still signed in.

**Cost.** One comparison of tokens at each `pageshow`, and one more sign-in if they differ.

**Test.** `test_back_shows_nothing_of_a_signed_out_user`, in a browser with that cache enabled.
