# `filtered` displaced `no_genotypes` in a combination

**Found by** new seeds of `feature_pairs` (21008 and 21062). With `combine` `all`, every entry existed in a dataset, one with uncounted evidence, and `pass_only` hid a carrier. The verdict was right, but lacked the documented reason `no_genotypes`.

**Cause.** The reason was only implied, by the lack of a witness, and `filtered` suppresses that.

**Fix.** `merge_intersection` adds the reason itself.

**Test.** Seed 21062 of `feature_pairs`.
