# A short symbolic call made a region "absent" under `max_length`

**Found by** the [naive model](../verify-4-naive-model.md), with `FEDVAR_SEEDS=192`. With `max_length: 49`, a region was "absent" although nobody had a genotype for an SNV in it.

**Cause.** Where the filter can keep an SNV, only small variants support "absent". The evaluator tested for that by comparing the supporting types with the queried ones.
`max_length: 49` makes them equal, so `0/0` on a `<DEL>` of 30 bases counted. The model follows docs/verdicts.md, and is unchanged in this respect.

**Wrong guess.** The suspects were the calls of reference blocks, and the rule for one position. Longer regions were affected too.

**Fix.** The test is whether the types include SNVs.

**Cost.** None.

**Test.** `test_short_symbolic_call_supports_no_absent_snv` in `test_denominators.py`.
