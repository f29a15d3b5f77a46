# A running query's `catalog_version` fell

The tester who checked request histories found it. After a registration, and while the executor was paused, a peer showed
the query at version n+1 with the new dataset. The final answer had version n and lacked that dataset.

Cause: a peer that got no progress within 500 ms planned the query on its own catalog.

Fix: the stored request of a query that is committed as running ends with its plan's catalog version. A peer plans locally
only on that version. Otherwise it polls the executor or its successor for 5 s, waits 2 s for the query's end, and then
returns `progress_unavailable`. Refusing whenever the executor is silent would need no stored version, but would fail polls
during every takeover.

With only that change, the tester's script passed and the test still failed: during the longer wait a peer took the query
over, and the resumed executor then showed its own older plan. A former executor now asks the current one unless its own
plan is on the current catalog.

The former executor could still commit the first outcome, with the older version. Each later plan now records its version in the
running query, and the ledger rejects the outcome of a plan on an earlier one. Two coordinators that are cut from each other can
discard each other's runs while the catalog changes during each of them; the limit of 8 runs ends that. It costs one commit for each
takeover. Test: `outcome_of_a_plan_on_an_earlier_catalog_is_not_committed`.

Cost: that wait, and at most 10 bytes for each such query. Version 0.2 cannot decode the suffix, so it is written only once
the cluster's command version is 3. Queries from before that keep the old behavior.

Test: tests/operations/test_catalog_version.py, which failed with the earlier binary.
