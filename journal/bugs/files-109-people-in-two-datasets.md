# One site's people counted twice

**Found by** an independent tester of 0.4. Ten patients were registered on two assemblies. A file of a summary was added again with a new index, and beside a summary of 0.2 under another name.

**Cause.** People were compared only between datasets of one assembly that shared a file. A file's identity includes its index, and a summary of 0.2 has no identities.

**Fix.** The added people are compared with every dataset of the site. At least 10 shared names that are half of either dataset are refused unless `allow_shared_names` is set, and fewer give a warning. An equal path with a shared person is refused. Beside a summary of 0.2, no file can be added.

**One shared name.** A patient with an exome, and later a genome in another dataset, still counted twice after a warning. Now one shared name is refused too, unless it is generic. Coordinators have only hashes of names, so *generic* is a list of about 80,000: the default names of callers, single letters and a few words such as `person`, alone or before a number below 100. A site with many large datasets compares only a sample of a large addition, which can miss a single name.

| Option | Result |
| --- | --- |
| Refuse every shared name | It refuses `proband` and `S1`, which unrelated cohorts share, and which 0.4 accepted. |
| Count equal names once | Wrong in the other direction. Two people named `P1` and one person in two datasets give the same files, names and hashes, and one of the two answers must be wrong. Masking the second dataset's `P1` could even give a wrong "absent". |
| Compare genotypes | The catalog may hold no person's variants, and a summary has no sample of them. |
| Refuse a shared name that is not generic | Chosen. |

**What is left.** People with a generic name, with two names, or with the steward's consent count twice, and pairs that an earlier release registered are not examined.

**What failed.** The names were compared only during validation, so a review got two concurrent registrations accepted. The commit compares the datasets that changed meanwhile.

**Test.** `test_duplicates_and_mismatches.py`. `test_few_people_in_two_datasets_count_once`, with the generic `P1` and `P2`, is expected to fail.
