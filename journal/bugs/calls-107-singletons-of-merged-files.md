# A singleton of a merged, trio or batch file was common

**Found by** an independent tester of 0.4. Its `carrier_frequency` was up to 1, so a query for rare `lof` was "absent".

**Cause.** Only people with a line of the variant, or with coverage, are in a denominator. Outside the targets of a merged file, or among many small joint-called files, those are the carrier and the carrier's relatives.

**Fix.** An off-target call of a merged call set follows the rule for single samples. `merge/frequencies.rs` sorts a variant into common, rare and possibly rare ([design](../possibly-rare-variants.md)). A possibly rare one gives `related_variants`.

**What failed.** Applying the off-target rule to every multi-sample file. In a jointly called file, everybody has a call outside the targets too, so a common variant there would have lost its frequency and passed every limit.

**Test.** `test_rare_variants.py`.
