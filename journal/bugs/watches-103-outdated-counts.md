# watches-103: an outdated count hid a new carrier, or gave a false event

**Found by** three independent testers of 0.4.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With `max_carrier_frequency`, a variant became common at one site, and another site's next rare carrier gave no event. | Only the changed site's count was stored. | Such a watch replaces the counts of all sites. |
| An outage of the site at which a variant is common gave an event elsewhere. | The counts of a partial answer were stored. | It stores nothing, and waits for that site. A tester then found a pause without an end looking like "no carrier", so the watch names the site in its `error`. |
| A dataset was added and removed, the leader restarted, and its carriers stayed in the count. | Counts were stored at once, and their fingerprint every 10 minutes. | Every transaction with a count also has the fingerprints ([decision](../watch-inputs.md)). |
| One registration withdrew a carrier and added another, without an event. | The count was equal. | The replacement waits until the watches have counted the version with only the withdrawals. |

**What else was considered for the withdrawal.** Counting only the added people in the new data needs each person's first
version in the catalog, and a mask in every fast path. An event for each registration that both adds and withdraws would be
false for nearly every watch with a carrier. Keeping the old version readable would keep withdrawn people's data in workers.

**What remains.** The fall cannot be seen if the old files were overwritten, if a file or a person is removed without a
withdrawal in the sheet, or if the evaluations take over 60 s. Seeing it would need sets of carriers, which coordinators must
not store.

**Cost.** A registration with new withdrawals takes two more commits, and at least 0.25 s, if anybody has a watch. The
evaluations run beside its validation, and the withdrawals are in force before it.

**Tests.** In `tests/watches/test_missed_carriers.py`: the two of frequencies, the removed dataset, and the withdrawal.
