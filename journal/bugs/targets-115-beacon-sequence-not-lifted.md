# Three forms of a Beacon sequence query skipped the lifted datasets

Found by an independent tester of 0.4. Without `referenceBases`, with `N`, or with a deletion's alleles and `end` at `start` + 1, `exists` was false for a variant that only a GRCh37 dataset had.
Each form became a filtered region, and only variants are lifted.

The route now reads REF from the reference, and asks for that variant first. After a miss it also runs the region, because ALT alone can be an insertion without its anchor base, or the anchor of a deletion;
replacing the region would have lost those hits. Such a miss costs two queries. An indel of these forms is now also a hit in any spelling in its repeat.

A deletion that is stated only by its anchor base as ALT is no one variant, and is still not lifted.

Test: `test_beacon_lifts_each_form_of_a_sequence_query`.
