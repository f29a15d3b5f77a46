# Damage to the creator's log stopped a cluster that had never run

**Found by** the simulation: `permits`, seed 3201000.

**Symptom.** The first peer had written the cluster's first entry, and waited for a voter whose disk hung. Its log was then damaged. All three gave 503 until an operator would have emptied its directory.

**Cause.** A node with a damaged store prevents the creation of a cluster, because it may have had one.

**Fix.** If the recorded position shows that the disk has never held a vote, it has acknowledged nothing, and the damaged stores are removed.

**Test.** `cluster_is_created_again_if_the_only_log_is_damaged_before_any_vote`.

## A refusal without a remedy

Three other seeds, 3204634 of `commits` and 3201163 of `removals` and `queries`, lost the state and the checkpoint of one voter and the disk of a second, while the third lagged behind the first one's purged entries.
No disk had those entries, so 503 was right, but the damaged voter named no remedy. It does now, which `lost_state_and_checkpoint_that_no_log_reaches_name_the_remedy` tests.

That fault was new in the simulation, which required a recovery, so for a while it was drawn only if each intact disk had the damaged voter's log. [It is drawn freely again](ledger-118-refusal-without-a-cause.md).
