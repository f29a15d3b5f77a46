# A restored site stayed erased

Found by a tester of the operator's tools. After a site was removed, its results erased, and an earlier backup restored into the same
cluster, every new query that consulted the site gave 410 at once.

**Cause.** The backup keeps the site's incarnation, and an erasure applies to all results of that incarnation, also later ones.

**Fix.** The restore is refused, and names a new cluster as the remedy. A new incarnation would cut the site off from its restored audit
log, and lifting the erasure would show erased results whose segments are not rewritten yet.

**Cost.** Such a backup can be restored only into a new cluster.

**Test.** `backups::site_is_not_restored_into_the_cluster_that_erased_it` fails with the binary of 0.2.
