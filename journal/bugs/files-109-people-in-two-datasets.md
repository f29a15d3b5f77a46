# One site's people counted twice

**Found by** an independent tester of 0.4. Ten patients were registered on two assemblies. A file of a summary was added again with a new index, and beside a summary of 0.2 under another name.

**Cause.** People were compared only between datasets of one assembly that shared a file. A file's identity includes its index, and a summary of 0.2 has no identities.

**Fix.** The added people are compared with every dataset of the site. At least 10 shared names that are half of either dataset are refused unless `allow_shared_names` is set, and fewer give a warning. An equal path with a shared person is refused. Beside a summary of 0.2, no file can be added.

## One shared name

A patient with an exome, and later a genome in another dataset, still counted twice after a warning. Now one shared name is refused too, unless it is generic. Coordinators have only hashes of names, so *generic* is a list of about 80,000: the default names of callers, single letters and a few words such as `person`, alone or before a number below 100. Above 4 million comparisons, such as 75,000 added people beside 55 datasets, only a sample is compared, which can miss a single name.

| Option | Result |
| --- | --- |
| Refuse every shared name | It refuses `proband` and `S1`, which unrelated cohorts share, and which 0.4 accepted. |
| Count equal names once | Wrong in the other direction. Masking the second dataset's `P1` could even give a wrong "absent". |
| Compare genotypes | The catalog may hold no person's variants, and a summary has no sample of them. Two panels need not share a locus, and twins share all. |
| Refuse a shared name that is not generic | Chosen. |

**The cost** is a refusal that 0.4 did not give, where two studies of one site both have a `P1042`. It comes once for each added name, names its remedy, and blocks no withdrawal, because those are committed first.
The alternative is a wrong count that nobody sees, so the refusal stays. The changelog lists it as a breaking change.

## Datasets of an earlier release, and restored ones

Each dataset's names are stored under its own key, so two records cannot be compared, and a backup has no names. A second tester showed that a restore turned the check off without a warning.

| Option | Result |
| --- | --- |
| Leave the smaller dataset of a pair out of the counts | Exact, but one equal name, perhaps of two people, would take thousands out of every frequency, also where the other dataset is not consulted. |
| Mark both as unverified | It ends "absent", which a duplicate cannot make wrong, and keeps the wrong count. |
| Refuse every addition until each restored dataset is registered again | The weekly routine would stop after each recovery. |
| Read the names from the site | Chosen. |

After the upgrade, the leader reads each dataset's names from its summary, or from one header for each list of samples, and compares them with the site's other records. A pair gets a warning on both datasets and in the log.
The next registration of either takes all its people as added, and so is refused like a new one. A registration that adds people beside a restored dataset reads that one's names in the same way.
A site with one dataset reads nothing. A file's `person` and `sample_prefix` are in no header, so they are compared only at their dataset's next registration.
A third tester found three omissions, which are fixed: a restored backup of 0.4, a person who is reinstated after a restore, and a name that 0.4 accepted after its withdrawal from another dataset.

A file that 0.4 accepted beside a summary of 0.2, under another path and `person`, is refused when that summary is rebuilt. Until then, answers name the summary as unverified.

## Names that no header has

A tester restored a backup, and added a dataset with the `sample_prefix` of a restored one. Their common person counted twice. The same held for `person`, and for a dataset whose first shard had changed, because only that header was read.

| Option | Result |
| --- | --- |
| Keep the names' hashes, or the prefixes, in the backup | A hash confirms a guessed name, and a prefix can be a family's name. Members are promised neither. |
| Read the manifest again | The catalog lacks its path, and a request can list its files itself. |
| Refuse every addition beside a restored dataset | It stops the weekly routine of the many sites that need neither field. |
| Record whether the headers have all names, and refuse only otherwise | Chosen. The record of 0.4 cannot tell, so its datasets count as having a prefix. |

The refusal names the dataset to register again, which adds nobody and is therefore accepted. My first version also refused a new release of the same people, which `test_backup_restores_its_watch` showed:
after a restore, everybody looks added. The names of the replaced dataset are now read too. Every shard is tried, and a list of samples whose files have all changed needs no comparison, because no query counts it, unless a file has a summary.

A tester then had two datasets of 0.4 whose joint files were both replaced, and each waited for the other. Such a dataset now counts as compared whether or not it had a prefix.

With `allow_shared_names` the addition passes. The restored dataset's next registration then compares all its people, and is refused for a shared one.

**Cost.** One more registration for each such dataset after a restore. The changelog has that step.

## What has no fix

Take two datasets that each have a sample `S1`. If that is one person or two, the files, the names and the hashes can be the same, and the right counts differ. So no rule is right in both cases.
The same holds for one person under two names. The steward gets a warning for an equal name, and the promises state the assumption.

**Tests.** `test_duplicates_and_mismatches.py`, and `test_duplicates_of_0_4.py` on a cluster that 0.4 wrote. The expected failure `test_few_people_in_two_datasets_count_once` asked for the impossible case, and is deleted;
`test_one_shared_name_is_refused_unless_it_is_generic` checks its warning.
