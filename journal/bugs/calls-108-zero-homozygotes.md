# `homozygous_count` was 0 where the carriers were not counted

**Found by** an independent tester of 0.4. Beside a sites-only file, or a dataset with `max_detail: exists`, `carrier_count` was `null` and `homozygous_count` 0. For a recessive disease that reads as "no homozygote".

**Cause.** Only `carrier_count`, `allele_count` and the frequencies were masked, and the other fields had no null in their types.

**Fix.** Every count of a kind of carriers is nullable, in results and rows, and is `null` instead of 0 whenever `carrier_count` is. A count above 0, such as the filtered carriers under `pass_only`, is still shown. The mask is applied when a document is rendered, so stored answers get it too.

**Test.** `test_every_count_of_carriers_is_null_beside_an_uncounted_hit` in `test_uncounted_hits.py`.
