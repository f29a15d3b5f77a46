# A dataset that allows only `exists` disclosed counts

**Found by** the tester of access and input limits.

**Symptom.** An inconclusive `exists` query, or a boolean Beacon query, named the dataset's related variants with their exact carrier counts.

**Cause.** A dataset's related variants were shown unless its `max_detail` was below the query's kind. `exists` is not below `exists`,
although such an answer holds counts. `overlapping_variant_count` had the same fault.

**Fix.** Both fields take a dataset only if it allows `count`. The merge applies this, so interim and stored documents, exports and
Beacon's messages never get the values. The verdict stays inconclusive.

**Options.** Omitting only the counts would still list variants that nobody asked for.

**Cost.** Such a verdict does not name its related variant.

**Documents of 0.2** do not say which dataset had a variant. Such an `exists` document is rendered without its related and
overlapping variants while one of its datasets allows only `exists`. This is the one change to a terminal document; its verdict stays.
A field in the extension marks the later documents.

**Tests.** `dataset_that_allows_only_exists_names_and_counts_no_variant` and
`document_of_version_0_2_names_no_variant_of_a_dataset_that_allows_only_exists`.
