# A provider's replaced key was loaded only after five minutes

**Found by** a trial of the testers' lead on key rotation. A provider without `kid` replaced its only key. For the 6 s of the trial, 1,259 of 1,259 new tokens got 401, and the old key's were accepted.

**Cause.** The keys were loaded again only for a token whose key was unknown, and this one seemed known.

**Fix.** A signature that does not match loads them too, at most every 2 s.

**Test.** `jwt_is_accepted_only_with_a_published_key_and_valid_claims`.
