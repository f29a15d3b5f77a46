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

## What remains

Gaps, missing calls, and the up to 10% in which similar targets differ can still leave one person of a group at a locus. Without `sex_column`, the service does not know who is male. A locus that only one person
of the whole dataset covers shows their genotype without any group. The counts that registration prints are those of one stratum, so they can be too low.

## Tests

`no_selection_isolates_people_among_those_who_are_covered`, `test_no_group_has_one_genome_among_panels` and `test_no_group_has_one_male`. `test_no_group_has_one_called_person` is expected to fail.

**Open.** A second tester showed a group of one person at chrM, from a separate file. The kind of coverage needs the contig. `tests/coverage/test_remaining_cases.py` shows it.
