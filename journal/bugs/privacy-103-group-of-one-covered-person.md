# A group's counts were one person's genotypes

Found by an independent tester of 0.4. With the default `min_cohort_size` of 5, one list with `status=case` returned all 200 genotypes of one person: if one of five cases has a genome and the others a panel,
and if one of them is male, on Y and in `hemizygous_count` on X.

## Cause

A class had at least 5 people, but a count is about those who are covered at its locus, and `sex_column` uses the true sex also where the column is hidden.

## Options

| Option | Result |
| --- | --- |
| At each locus, treat a group with too few covered people as undecided | Two larger groups can differ by one covered person, so each class would need the test, and the undecided pool too, in every path of the evaluator. Not built. |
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

## What remains

**Missing calls** are known only at the locus, so the rule would be one of the evaluator: hide the classes that have 1 to 4 called people at a variant. A script applied that rule to the three public cohorts with missing calls, in classes of consecutive samples:

| File | People | Variants | With a class to hide, at a class size of 5, 10 and 50 | Classes that a count of the whole file would hide |
| --- | --- | --- | --- | --- |
| `volvox.test.vcf.gz` | 1,094 | 109 | 30, 30, 30 | 215 of 218, 102 of 109, 20 of 21 |
| 1000 Genomes phase 3, chr20 | 2,535 | 17 | 17, 0, 0 | 341 of 507, 0, 0 |
| `chr22.vcf.gz` of bio2zarr | 100 | 100 | 100, 100, 0 | all, all, 0 |

So most counts with `people` would stop being exact. A rule for single variants alone protects nobody, because a region of one base, or the difference of two regions, gives the same count. It was not built.
A fix needs each person's missing calls at registration, which only a summary could store.

Also open are the up to 10% in which a person's own targets differ from the others', the contigs after the 25th, and the gaps that a withdrawal opens in a registered summary. A locus that only one person
of the whole dataset covers shows their genotype without any group. The counts that registration prints are those of one stratum, so they can be too low.

## Tests

`no_selection_isolates_people_among_those_who_are_covered`, `no_subset_isolates_people_and_a_harmless_one_hides_no_value`, the `test_no_group_has_one_*` tests, and
`test_coverage_hides_values_only_if_it_leaves_too_few_of_a_group`. `test_no_group_has_one_called_person` is expected to fail.
