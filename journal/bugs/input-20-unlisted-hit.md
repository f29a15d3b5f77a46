# The page listed no variant for an uncounted hit

Finder: a tester of the page. For a region whose only hit is in a dataset that allows no rows, the table said "No variant is listed".

Cause: the text depended only on the number of rows. Fix: it names `uncounted_datasets`.

Test: `test_page_names_the_dataset_of_an_unlisted_hit`.

## Beside listed variants

The tester of answers found that a table with rows silently omitted the hits of a dataset with `max_detail: count`. The notes came from the
count, which includes that dataset, and the first fix covered only an empty table. The card now always names `uncounted_datasets`, and
shows every other note of the record list that the count lacks. The command line, the exports and Python's result already had them.
The same test shows it.

Cost: none, because the notes come from the two results that the page already has.
