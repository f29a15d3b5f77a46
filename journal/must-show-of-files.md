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

The 49 absent deletions of `volvox` are now inconclusive, because it has a `<DEL:ME>` without an end (files-102). So are 34 of 497 SNVs of `phab_base`, as calls-113 requires.

To find that cause, all 618 SNVs at the bases of its records were queried, and 170 were "absent" only in 0.4. The tandem repeat's indels were a wrong guess: its SNVs alone lose the same 170.
Each is beside one person's run of over eight records, such as 20 in 35 bases, which is how its assemblies spell a shifted copy of the repeat. Files of single people lose all 170 between them, so the search's budget is not the cause.
0.4 compared only six records of such a run, and calls-113 decided that this bound is inconclusive.

After the last fixes, all 41 public files were accepted again, and 7,295 SNVs that 0.4 called "absent" were compared. The last fixes changed none. Besides those of `phab_base`, two differ from 0.4,
at a line of `passed_body_alt` that has a carrier and no ALT (files-119).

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
| Targets of another assembly that state none | The public data has no whole exome, so one was simulated: 10,000 exons in 150 Mb, with 100 segments that are shifted or not. With 0 or 2% unshifted, 10 of 10 were refused; with 5%, 3 of 5; from 10% on, none. The promises state that limit. The share for GRCh37 and GRCh38 was not measured. |
| Azurite's 500 for a batch deletion with an account SAS | The emulator's fault. Its log says that it has no SAS permission configured for `Container_SubmitBatch`. A key works. Azure itself was not tried. |
| A slow command for a secret | After a rotation, the next query was complete in 1.1 s. A second rotation within 0.5 s gave partial answers for 5.9 s, and no "absent". That delay keeps a refused secret from running the command without a pause. The manual said "at once", and now states it. |

## 0.4 reads the summaries of 0.5

0.4 served 139 dataset summaries and 140 summaries of files that 0.5 wrote for the rule cases. In 1,282 queries, its answers equaled those for its own summaries.
`test_summaries_for_0_4.py` pins the versions and the features on which that rests.
