# watches-101: no event for a hit without a count, or for a possible hit

**Found by** three independent testers of 0.4.

**Symptom.** A dataset with `max_detail: exists`, or a sites-only file, got its first carrier. The query went from "absent" to
"present", and the watch stayed silent and `active`. So it did when a carrier with a hidden value, or with another spelling,
made the answer inconclusive.

**Cause.** A watch read rendered documents, and took a null count for 0.

**Fix.** The merger gives a `Finding` for each dataset and entry: its carriers, whether it has an uncounted hit, and its
possible carriers. An event has a `kind`. A hit that only becomes less certain, as when a steward lowers `max_detail`, gives
none. A flag for "possible" was the first design, and would have stayed silent for good after a dataset's first hidden value,
which is the usual state with a rare phenotype. So the possible carriers are counted, where the query shows that count.

0.4 stored no such findings, so those of the datasets from before the upgrade are a baseline, and only their counts are compared.

**Cost.** An event's counts can be null. Every stored watch reads each of its sites once after the upgrade.

**Tests.** `test_first_hit_without_a_count_gives_one_event`, `test_each_carrier_with_an_unknown_value_gives_an_event`, and
`tests/upgrade/test_stored_watches.py`.
