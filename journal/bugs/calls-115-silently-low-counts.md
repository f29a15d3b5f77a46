# Two counts were too low without a sign

**Found by** an independent tester of 0.4. A region's count omitted a deletion that the index of a dataset with `trust_index` hides, and did not name that dataset. With resident keys, `unknown_value_carrier_count` was at most 1.

**Cause.** A dataset that adds no counts was named only beside its own hit. The evaluation of the people with unknown values inherited `is_existence_test`, so a key's one bit stood for their count.

**Fix.** Such a dataset is in `uncounted_datasets` of every region's count and rows, if it has the contig. The second evaluation is never an existence test.

**What failed.** The first fix added a field to the stored document, with `#[serde(default)]`. Documents are in postcard, where that does nothing, so every result of 0.4 became unreadable until a reviewer saw it. Version 4 of the document has the indexes of such datasets after the unchanged body of version 3. `test_stores_open_whole_even_after_a_start_of_0_3` reads the real results of 0.4.

**Test.** `test_trusted_index_is_uncounted_in_a_region_without_its_hit` in `test_uncounted_hits.py`, and `test_resident_keys_do_not_stand_for_the_count_of_unknown_values` in `test_cached_answers.py`.
