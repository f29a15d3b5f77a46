# Beacon counted withdrawn people, and gave 0 results beside a hit

**Found** by an independent tester of 0.5. `/datasets` had `sampleCount` 12 where the API had 10, so a researcher could subtract the number of withdrawals.
A range with a hit in a dataset with `max_detail: count` had `exists: true` and `numTotalResults: 0`.

**Cause.** Beacon read the catalog's `sample_count` instead of `count_people`, and took the number of listed rows for the number of variants.

**Fix.** It uses `count_people`. If no variant of a hit can be listed, the granularity falls to `boolean`, as beside an incomplete site. So does a bare position in `genomicAlleleShortForm`, which had 1 for any number of variants. The schema requires `resultsCount`, so that has its lower bound of 1.

**Test.** `test_hit_that_cannot_be_listed_has_no_count_of_0` and `test_dataset_entry_leaves_out_withdrawn_people`.
