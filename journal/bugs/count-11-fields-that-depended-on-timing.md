# Three fields depended on caches or timing

**Found by** the testers of answers and of histories.

| Field | Cause | Fix |
| --- | --- | --- |
| `uncounted_datasets` of a region's `exists` | A search ends at the first carrier, and a hot block sees all rows. | A dataset with a carrier is not named, and the search goes on after uncounted evidence if the dataset has people. |
| `variant_count` of an interim dataset was 0 | Only the end of the row merge sets it. | It is omitted. |
| Beacon's `carrierCount` came from another catalog than its rows | One of its two queries was planned again. | It is omitted unless both have one `catalog_version`. |

**Cost.** A region's `exists` with only uncounted evidence reads the whole region; the time was not measured. The three fields are omitted in more answers.

**Tests.** The rule case `uncounted-evidence-beside-carrier`, which fails with the binary of 0.2, `interim_dataset_has_no_variant_count`, and
`counts_of_another_catalog_are_omitted`.
