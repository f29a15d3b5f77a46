# What a file covers: the checks before 0.5

Each line of the issue's "Must show", with its result before the release of 0.5. "0.4" is the real binary of `44879dd5`.

| Must show | Result |
| --- | --- |
| The testers' scripts for `files` hold | 38 of 38. |
| They hold with both kinds of summary | A wrapper summarized the files of each registration in 28 scripts of both issues. With a summary of each file, 28 hold. With a dataset summary, 23 hold. The other five change or delay a source file, which such a dataset never reads. |
| Datasets of 0.4 are judged by the new rules, or named as outdated | `test_evidence_of_0_4.py` and `test_duplicates_of_0_4.py`, on clusters that 0.4 wrote. Of the summaries that 0.4 wrote for `hospitals`, only the three of exomes with their own targets are outdated (files-105). |
| No public file is newly refused or loses coverage | Of 41 files, both releases accept the same 26 without `--whole-genome` and all with it, with equal call sets. Two lose some "absent", as below. |
| Nor does `peak` or `hospitals` | 1,000 random variants in each of 13 and 12 datasets, at a hundredth and a fiftieth of the size: equal verdicts and numbers of people, with 12,069 and 5,208 "absent". For `hospitals`, the summaries were those of 0.5. |
| 40 sites of 75,000 people stay complete across three periods of `cache_ttl_s` | In 200 s with a period of 60 s, all 97 queries with `people` and 973 without were complete. The slowest took 0.4 s. |

The 49 absent deletions of `volvox` are now inconclusive, because it has a `<DEL:ME>` without an end (files-102). So are 34 of 497 SNVs of `phab_base`, beside its indels in a tandem repeat.

## Why two scripts pass

- files-111: a padded contig name in a summary of 0.3 gives a partial answer, not the count.
- files-113: the deleted file of a withdrawn person still fails one command. The guide names the step that succeeds.

## Leads of the reports

| Lead | Result |
| --- | --- |
| Gaps of gVCFs after a withdrawal by the sheet; files split by type in a pseudoautosomal region | Equal in files and in both kinds of summary. |
| An array without its header, as VCF and BCF | A miss is inconclusive in all three forms. |
| `summarize` on a write failure | It fails cleanly, and the next run succeeds. |
| `aggregate` with genotypes; two writers of a bucket; an accession in `carriers`; a 403 without a path | Bugs, fixed: files-122 to files-124. |
| `M` in `sex_column`; `##source` in a call set's name | As documented. |
| A sheet with `cache_ttl_s` 0 | No worker may keep it, so each query with `people` generalizes it again. With 40 sites of 75,000 people on 8 busy cores, such a query was not complete within 30 s. |
| Not tried | Targets of another assembly that state none, in a whole real exome: the public data has none. Azurite's batch deletion with a SAS. The delay before a slow command gives a secret again. |

## 0.4 reads the summaries of 0.5

0.4 served 139 dataset summaries and 140 summaries of files that 0.5 wrote for the rule cases. In 1,282 queries, its answers equaled those for its own summaries.
`test_summaries_for_0_4.py` pins the versions and the features on which that rests.
