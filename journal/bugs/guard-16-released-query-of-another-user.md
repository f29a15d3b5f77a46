# Another user's released query gave 410, not 404

**Found by** the tester of access control.

**Cause.** The store reported the release before the engine could check the owner, whose name is in the released frame.

**Fix.** The engine then looks the ID up among the caller's own queries in the manifest and the indexes. If the index is lost,
everybody still gets 410, because its owner must not get 404.

**Cost.** Two lookups for each 410.

**Tests.** `released_query_is_unknown_to_other_users` and `owner_of_a_released_query_is_known_from_the_manifest_and_from_an_index`.
