# A group's only gVCF showed its person's variants

**Found by** an independent tester of 0.5. One of five cases had a gVCF, and the others variants-only files. The case was called everywhere, so `called_sample_count` equaled `carrier_count` exactly at their 27 variants.
A group's only member of a joint file shows in the same way, and its only file without GQ by `unknown_quality_carrier_count`.

**Cause.** The strata of [privacy-103](privacy-103-group-of-one-covered-person.md) knew what a file covers, but not how it reports a call.

**Fix.** Three more kinds of subset divide a stratum if they would isolate somebody: the people with reference blocks, those in a multi-sample file, and those of each call set with at least `min_cohort_size` people.
A call set follows from the FORMAT fields that a header declares. A file that declares GQ and omits it is the case of the only person with low depth, which privacy-103 describes.

**Cost.** Untrusted users see more unknown values in a dataset of several pipelines, if a combination has 1 to 4 people of one.

**Test.** `test_only_case_with_another_kind_of_file_has_no_visible_status`.
