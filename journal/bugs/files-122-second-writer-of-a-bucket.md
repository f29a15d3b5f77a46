# A slow upload replaced another writer's version

**Found by** an independent tester of 0.5, against a mock of S3. Two runs of `summarize` both reported version 2, and the slower one overwrote the other's withdrawal.

**Cause.** The guard was a listing before the upload. A version of up to 16 MiB is one request, so the window was that whole upload.

**Fix.** That request has `If-None-Match: *`. If it fails, the listing is repeated, and a store that refuses conditional requests gets a plain one.

**What remains.** A larger version is listed just before its parts are completed, and `object_store` has no condition for that request. The manual still asks for one writer.

**Test.** `small_object_does_not_replace_one_that_appears_after_the_check`.
