# A watch missed a withheld carrier, and one who replaced another after a removal

**Found by** an independent tester of 0.5. Neither gave an event or an error.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A withheld call in a dataset with a withdrawal and a sites-only file without an owner | Hiding that file's evidence cleared every reason. | `withheld_calls` stays, because only a genotype gives it. |
| A dataset is removed, and added with one carrier withdrawn and one new, while the watch waits for another site | Each first registration had no withdrawals in its lineage, like the removed dataset. | One with withdrawals starts from a count that the catalog's version gives. |

**Cost.** A dataset that returns with only its old withdrawals gives such a waiting watch the error too.

**Test.** `test_withheld_carrier_gives_an_event_beside_hidden_evidence_without_genotypes` and `test_carrier_who_replaces_a_withdrawn_one_after_a_removal_gives_an_error`.
