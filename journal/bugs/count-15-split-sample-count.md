# The `sample_count` of a split list was too low

Finder: a tester of the clients. Two datasets of one site that cover different parts of the list counted as one.

Cause: a part had one count for each site, so the clients could only take the highest.

Fix: the answer to a list has `dataset_sample_counts` for a site with several datasets, and the clients add each dataset's highest count.
`include_datasets` could not serve, because it leaves out a dataset without a verdict.

Cost: one number for each dataset in the answer to a list. Parts from a coordinator of version 0.2 keep the lower bound.

Test: `test_people_of_datasets_that_cover_different_parts_add_up`.
