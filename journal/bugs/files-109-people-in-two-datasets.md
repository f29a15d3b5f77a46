# One site's people counted twice

**Found by** an independent tester of 0.4. Ten patients were registered on two assemblies. A file of a summary was added again with a new index, and beside a summary of 0.2 under another name.

**Cause.** People were compared only between datasets of one assembly that shared a file. A file's identity includes its index, and a summary of 0.2 has no identities.

**Fix.** The added people are compared with every dataset of the site. At least 10 shared names that are half of either dataset are refused unless `allow_shared_names` is set, and fewer give a warning. An equal path with a shared person is refused. Beside a summary of 0.2, no file can be added.

**What is left.** People who are accepted in two datasets still count twice, and existing pairs are not examined. Refusing every shared name would refuse `proband` and `S1`. Counting them once needs a map of person numbers between datasets in every merge, which was not attempted.

**What failed.** The names were compared only during validation, so a review got two concurrent registrations accepted. The commit compares the datasets that changed meanwhile.

**Test.** `test_duplicates_and_mismatches.py`. `test_few_people_in_two_datasets_count_once` is expected to fail.
