# A gap began up to 512 bases too late beside a short shard

**Found by** an independent tester, with three leads about registrations.

The catalog rounds the clusters of a file of few people inward. It stores one that lies inside one cell of 1,024 bases as that cell's middle.
After the next shard was left out, the gap began at that middle, so a variant of the removed shard was "absent".

| Option | Result |
| --- | --- |
| Store the exact bounds | They are a patient's variant positions. |
| Read the neighbors again | A withdrawal derives gaps without any read. |
| A gap beside the middle of a cell includes that cell | Chosen. One exact bound in 1,024 loses 512 bases of coverage too, so a first and a later registration agree. |

## Leads

| Lead | Result |
| --- | --- |
| A dataset that moved to another site left no record of its withdrawals. | Fixed. A move keeps them as a removal does. |
| A registration dropped `has_changed_file` if a worker set it during the validation. | Fixed. The mark stays if any file keeps its version, because the catalog does not say which one changed. |
| A paused site cannot commit a withdrawal, so "pause the site" ended with the person counted. | A pause allows no read of the sheet. The advice is now to remove the dataset. |
| After a withdrawal, files have gaps that are up to a cell wider than a summary's, and a summary keeps the gaps of the withdrawn person. | Not changed. Each only makes a miss inconclusive, until the next registration reads the files, or the next summary. |

**Tests.** `test_gap_of_a_removed_shard_starts_at_a_short_neighbor`, `gap_includes_the_cell_of_a_rounded_cluster`, `test_dataset_that_moves_to_another_site_leaves_its_withdrawals` and
`test_registration_keeps_a_change_that_was_noticed_during_its_validation`.
