# A group's counts were one person's genotypes

Found by an independent tester of 0.4. With the default `min_cohort_size` of 5, one list with `status=case` returned all 200 genotypes of one person: if one of five cases has a genome and the others a panel,
and if one of them is male, on Y and in `hemizygous_count` on X.

## Cause

A class had at least 5 people, but a count is about those who are covered at its locus, and `sex_column` uses the true sex also where the column is hidden.

## Options

| Option | Result |
| --- | --- |
| At each locus, treat a group with too few covered people as undecided | Two larger groups can differ by one covered person, so each class would need the test, and the undecided pool too, in every path of the evaluator. It was [added later](#missing-calls-own-targets-and-intersections). |
| A table by sex only for queries on X and Y | A list can have an autosomal variant beside one on X, so that variant could be read under both tables, whose difference isolates people. |
| Generalize each stratum by itself | Chosen. A stratum is a true sex with a set of kinds of coverage: a class of variants, listed or sequenced, in some targets or everywhere. |

A class then has none or enough people of each stratum, so every union and difference of classes has, wherever whole strata are covered. The people of the strata that are themselves too small share one class.
It takes `min_cohort_size` people from each large stratum: with one donor stratum, the class would be one person again at a locus that this stratum lacks.

Equal targets would have made each person with their own callable regions a stratum, and hidden every value of such a dataset. So targets that share 90% of their bases count as one. The most frequent 32 are compared.

## Cost

More values are hidden from untrusted users of datasets with a `sex_column` or several kinds of coverage: a combination needs 5 people of each sex that has it, and one person of unknown sex costs 5 to 9 people of each sex
their values. A dataset with one stratum has the same classes as before.

## Contigs, gaps and shared targets

A second tester showed a group of one person at chrM, from a separate file. A missing shard, a second version of a capture kit, and Y in patients' own files did the same.

| Option | Result |
| --- | --- |
| Make each contig and gap a kind of coverage | One patient without a record on chrM would cost 5 people of each stratum their values, in every query, although no group is small there. |
| Hide the small classes of a contig only in its tasks | A person would be in one group on chr1 and in another on chrM, so the groups of a list of regions would not add up. Whole classes would have to be the donors. |
| Divide the strata only by the subsets that isolate somebody | Chosen. A dataset in which none does keeps its classes. |

A subset is the set of people who cover some locus for some class of variants, by a sweep over the gaps of the first 25 contigs. So are the people of each set of targets that at least `min_cohort_size` share,
and each sex of an undeclared column `sex` or `gender`, if the dataset has X or Y. The worker generalizes the sheet, adds each subset that has 1 to 4 people of a class or of one of its strata, and repeats that.
After four rounds, it adds all. A sheet's load then costs up to five generalizations, and one if no subset isolates anybody. A query costs nothing more.

## Missing calls, own targets and intersections

These are known only at the locus, so the rule is one of the evaluator (`cohorts.rs`). At each variant, a class is *isolated* if it has genotyped people, but at most half of `min_cohort_size`: 1 or 2 of 5.
Their calls are withheld if one of them has a variant there. If they are fewer than 3, so are those of 3 donors. Every selection and group is a union of classes, and the rule does not depend on the query, so no difference of answers isolates anybody.
Haploid and other calls are judged separately. The people count as missing, the dataset is named in `uncounted_datasets`, and a miss is inconclusive with `withheld_calls`.

| Option | Why it lost |
| --- | --- |
| Withhold a class below `min_cohort_size` genotyped people | One missing call hides a class of 5. In classes of 5, that hid counts at 17 of 17 variants of 1000 Genomes' chr20, and at 30 of 109 of `volvox.test.vcf.gz`. |
| Withhold a class, or the dataset, for a whole task | One variant would cost a region all its counts, and the difference of two regions shows which. |
| Move the isolated people to the group of hidden values | The count of everybody minus the selections is theirs again, and a person's group would differ between the variants of a list. |
| Count the withheld carriers without a group | `combine: all` with a known variant tells them apart. |
| Keep a summary's stored dosages for regions | They include the withheld calls, so the difference from the rows shows them for every 4 to 8 pages. |

A third tester then found three ways around the rule:

| Leak | Fix |
| --- | --- |
| In gVCFs, a query of another ALT showed the person as unlisted where they have a variant, and as called elsewhere. | The line of another variant counts like a carrier, also for a variant without a row. |
| Only `high_quality` isolated two cases, and withheld one donor, whom the difference from all calls showed. | There are always 3 donors. |
| In patients' files with one BED file and no sexes, a group's only male had all its hemizygous calls. | The people with records on Y are a subset, whatever the dataset's targets. |

**Cost.** An untrusted user's count of a region with `people` or `group_by` reads all its Calls pages, and no longer only its edges. Other queries, trusted users and a `min_cohort_size` of 1 pay nothing.
These are for 100,000 people of `peak` in a dataset summary with 80 classes, with a warm cache on a busy machine:

| Region | Without the rule | With it |
| --- | --- | --- |
| One base | 3 ms, 0.06 MB read once | 6 ms, 0.06 MB |
| 80 kb | 6 ms, 0.4 MB | 30 ms, 0.7 MB |
| 2.5 Mb | 8 ms, 0.6 MB | 600 ms, 20 MB |

A whole real chromosome is therefore a scan of gigabytes, and the planner gives it the class, the tasks and the timeout of one. A summary could avoid that by marking the intervals without a missing call.

## Without sexes in the sheet

Files that list only variants do not show at one variant who else is male. So the only male of a class still showed all his calls on X and Y, if the files had their own targets or females had records on Y.

| Option | Why it lost |
| --- | --- |
| Withhold a class's one or two haploid carriers | Every rare variant of a male on X would be withheld. |
| Store each file's sex at registration | The catalog may hold no sexes, and a summary of 0.4 has none. |
| Infer the sexes before the sheet is generalized | Every first query with `people` would read X. |
| Infer them for the first such query of X or Y | Chosen. |

The worker counts up to 4 MiB of X, or what the site's byte rate allows in a second, with `min_dosage`, which gives each person's hemizygous calls. Those people are then judged separately on X and Y, as the haploid ones of a joint file are.
If X has no such calls, the carriers on Y are taken, for Y alone.

Its tester found two faults. With one hemizygous call in the whole dataset, that patient was the only known male, and his own finding was withheld. The inference now needs 3 calls in most of those whom it finds, and in at least 3 people.
And the first version read 16 MiB, which took 51 s at a site with 400 kB/s. It now takes 5.3 s there, against 0.6 s for later queries, once for each worker and version. The planner does not count that read.

## The only person with low depth has no fix

One of ten cases has DP 8. The cases' count minus the same with `calls: high_quality` is that person's genotypes, and `low_quality_carrier_count` shows their variants directly.

- **No rule on groups can hide them.** In the tester's dataset, the same difference for everybody gives the same genotypes, and the count of everybody must be exact. One of those variants with `group_by` then gives the person's values, which is the documented risk of queryable columns.
- **With several such people, `combine` separates them,** as it does any person with a private variant: the count of that variant and another is 0 or 1. So exact answers already allow more than this difference does.
- **A rule at the variant cannot tell the case from ordinary data.** One low call in a class looks the same whether the next variant's is that person's or another's. In 1000 Genomes' `chr22.vcf.gz`, with 100 people in classes of 5 or 10,
  all 14 carried variants have a class with one or two low calls, and 12 or 10 have a carrier among those. Withholding them would end ordinary questions.
- **A rule for the person has no threshold.** There, people have low calls at 0 to 79 of 100 lines, without a gap, and a person can have low depth in one gene only.

## What remains

- 3 or 4 genotyped people of a class are shown. That is below `min_cohort_size`, and the price of exact counts beside a few missing calls.
- If no isolated person and no donor is a carrier, nothing is withheld, so a user can learn that one person lacks a variant. Withholding those would make every miss inconclusive.
- Evidence without genotypes at a long interval is not withheld. It gives a verdict, and no count.
- A row that a block repeats from an earlier one is judged by who is covered at the block's first base.
- Each value of `calls` is judged by itself, as above. `test_difference_of_two_qualities_is_not_the_only_person_with_low_depth` is expected to fail.
- Without a column of sexes, males are not inferred from under 3 calls each in the sample. A male with diploid calls is mixed with the homozygous females on X, and with the females' stray records on Y.
- A locus that only one person of the whole dataset covers shows their genotype without any group. That is an [assumption](../../docs/internals/promises.md).
- The counts that registration prints are those of one stratum, so they can be too low.

## Tests

`no_selection_isolates_people_among_those_who_are_covered`, `no_subset_isolates_people_and_a_harmless_one_hides_no_value`, the `test_no_group_has_one_*` tests, and
`test_coverage_hides_values_only_if_it_leaves_too_few_of_a_group`. `test_only_male_case_is_withheld_without_sexes_in_the_sheet`. The cases of `test_withheld_calls.py` replace `test_no_group_has_one_called_person`, which was expected to fail.
