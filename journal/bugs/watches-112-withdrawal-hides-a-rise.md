# watches-112: a withdrawal hid a new carrier, in three more ways

**Found by** an independent tester of 0.5, by reading and with a random history. The [checkpoint](watches-103-outdated-counts.md) makes a registration wait until the watches have counted its withdrawals alone. Each case passes it.

| Trigger | Cause | Fix |
| --- | --- | --- |
| One dataset gains a carrier, and another loses one, before the owner's next evaluation | Only the site's sum was compared. | A rise in any dataset gives an event. A commit changes one dataset, so some catalog version had the higher sum. |
| The steward repeats the request, or its coordinator crashes | Only the attempt that committed the withdrawals waited. | Every attempt whose sheet has a withdrawal waits for the active version. |
| A watch with `people` | A withdrawal edits the pinned sheet, so the version with only the withdrawals cannot be read. | The watch gets the error `unseen_withdrawal`. |

That error covers every case in which the watch has not counted the version between: overwritten files, an outage, an evaluation of over 60 s, and an addition that precedes the withdrawal.
Each count is stored with its dataset's number of withdrawals and a fingerprint of its files. If both have changed, and a count is above 0 and has not risen, a carrier can have replaced another.

| Option | Outcome |
| --- | --- |
| A `possible_hit` event | Rejected. It would be false for most watches with `people` and a carrier, in each week with a withdrawal. |
| Those two values in the leader's memory | Rejected. A new leader is one cause of the delay. |
| Reading the old data with the edited sheet | Not built. The sheet's values, and their generalization, can have changed too. |

**Cost.** A registration whose sheet has any withdrawal takes two more commits and 0.25 s, if anybody has a watch. New files rewrite the counts of the watches with a hit in that dataset.
A dataset that is deleted and added under another ID gives an event, now also if one evaluation sees both changes.

**What remains.** No error is given if a person leaves without a withdrawal. [watches-116](watches-116-change-that-adds-nobody.md) has replaced the two stored values, which missed an edit of the sheet's values.

**Tests.** In `tests/watches/test_missed_carriers.py`: `test_fall_in_another_dataset_does_not_hide_a_new_carrier`, `test_repeated_registration_waits_until_the_watches_have_counted_its_withdrawals` and
`test_watch_that_cannot_count_the_withdrawals_alone_has_an_error`. The unit test `only_a_higher_sum_is_a_rise_of_carriers` asserted the first cause, and now asserts the event.
