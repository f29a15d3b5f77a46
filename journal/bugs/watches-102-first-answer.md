# watches-102: a site's first answer never gave an event

**Found by** four independent testers of 0.4.

**Symptom.** A new member's carriers were never reported. Nor were those of a site that changed before its first answer: because
it was skipped, no worker ran, or the watch had failed with `unknown_value` beside a paused site.

**Cause.** Whatever a site answered first was its baseline, and any evaluation without an error made the watch `active`. Paused
sites were removed from the query, so their values of `people` seemed misspelled.

**Fix.**
- A watch stores its `Baseline`: a catalog version, the owner's groups, and the sites that the user's answer lacked. In a first
  answer, every other dataset starts from 0. The rule is by dataset, and not by site, so that a new dataset without carriers
  does not announce the old carriers of its neighbours.
- A restored cluster draws its versions anew, so a baseline from before a restore includes nothing.
- A watch of 0.4 gets its baseline at the upgrade. Comparing only versions then gave three false events in the upgrade test,
  because the service rewrites each dataset of 0.4 (privacy-101). For such a watch, a dataset is also unchanged if its request
  arrived before the upgrade.
- A site that is incomplete for want of time, a worker or a permit keeps the watch `starting`.
- The query that checks the values of `people` has all sites, as the user's own does.

**Cost.** A dataset that is registered or read again before its first answer gives an event from 0 for its old carriers.

**Tests.** In `tests/watches/test_missed_carriers.py`: the new member, the baseline of unchanged datasets, the earlier or
partial answer, the missing worker, and the value of a paused site.
