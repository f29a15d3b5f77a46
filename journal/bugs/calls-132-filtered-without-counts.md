# A filtered variant had the count 0 instead of `null`

**Found by** new seeds of `feature_pairs` (23026 and 23058). `filter` left out a symbolic allele that only a dataset with `max_detail: exists` has. The verdict was `filtered`, but `carrier_count` was 0.

**Cause.** The merge read `is_excluded` only from the datasets that add counts.

**Fix.** It reads it from every dataset. The reason already disclosed as much.

**Test.** Seed 23026 of `feature_pairs`.
