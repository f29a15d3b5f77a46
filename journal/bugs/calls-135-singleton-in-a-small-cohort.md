# The only carrier made a variant too common

**Found by** an independent tester of 0.5. With `max_carrier_frequency` 0.01, `lof` was "absent" beside the only carrier of a whole-gene deletion among 2,080 people, because only 80 had calls of CNVs.
So it was for any variant if the query selected under 100 people.

**Cause.** 1 of 80 exceeds the limit, so no variant could pass, and each one counted as certainly common.

**Fix.** Under a positive limit, a variant with one carrier is at least possibly rare. The same holds for a hidden carrier, a possible interval and a composite. It is still not counted, because its frequency does exceed the limit.
A confidence interval would also doubt 2 of 80, but needs a level that the user did not choose, and makes ordinary misses in small cohorts inconclusive.

**Test.** `test_one_carrier_does_not_show_that_a_variant_is_common`. Both models follow the rule.
