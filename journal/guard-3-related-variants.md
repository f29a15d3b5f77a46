# A dataset that allows only `exists` disclosed counts

**Found by** the tester of access and input limits.

**Symptom.** An inconclusive `exists` query, or a boolean Beacon query, named the dataset's related variants with their exact carrier counts.

**Cause.** A dataset's related variants were shown unless its `max_detail` was below the query's kind. `exists` is not below `exists`,
although such an answer holds counts. `overlapping_variant_count` had the same fault.

**Fix.** Both fields take a dataset only if it allows `count`. The merge applies this, so interim and stored documents, exports and
Beacon's messages never get the values. The verdict stays inconclusive.

**Options.** Omitting only the counts would still list variants that nobody asked for.

**Cost.** Such a verdict does not name its related variant. Documents that version 0.2 stored keep theirs until they expire: they do not
say which dataset had a variant, and a terminal document never changes.

**Test.** `dataset_that_allows_only_exists_names_and_counts_no_variant`.
