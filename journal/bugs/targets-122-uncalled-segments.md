# A deletion in segments without any call was "absent" under a size filter

Found by trying a lead. Some callers list a structural variant without a called GT, so such a record prevents "absent". If the deletion was written as three segments with `./.`, a region with `min_length`,
`min_reciprocal_overlap` or `transcript_ablation` was "absent": no segment passed the filter, and only segments with a carrier were joined.

## Fix

A segment on whose lines nobody has a call counts for each person on those lines. A line with a `0/0` beside the `./.` stays no evidence, as for a whole record.

Test: `test_segments_without_any_call_can_be_one_deletion`.
