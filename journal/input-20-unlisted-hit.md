# The page listed no variant for an uncounted hit

Finder: a tester of the page. For a region whose only hit is in a dataset that allows no rows, the table said "No variant is listed".

Cause: the text depended only on the number of rows. Fix: it names `uncounted_datasets`.

Test: `test_page_names_the_dataset_of_an_unlisted_hit`.
