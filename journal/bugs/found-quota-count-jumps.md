# The quota's byte count rose without a write

Found by a CI run on a loaded machine, in which `user_lists_and_releases_only_their_own_queries` saw no lower `byte_count` after a release.
Twelve repetitions passed, so the cause comes from reading, and was not reproduced.

A batch added only the bytes that have an owner, while the periodic recount adds whole segments, with their audit events and indexes. A recount
between the test's two reads can so add more than the release frees. The first guesses were a stale status and the new charge for released
chunks; the logs show every node ready, and that charge begins at 1 MiB.

A batch now adds what the recount will find. It costs nothing.
