# `feature_pairs` ran chosen seeds, skipped combinations, and lacked the corrected rules

**Found by** the tester of known limits. The model was rewritten from the documents by a developer who wrote none of the fixes.

**Symptom and cause.** Six chosen seeds passed while seed 139 failed. The test skipped queries of only lifted or `exists` datasets, declared small types beside
blocks with CN, the groups of a list's entries, most counts of groups and combinations, and `uncounted_datasets` of a region's `exists`. Its files had no DP,
CN, LEN, AC or header keys, no ploidy above 3, and at most three panels for a person. Its rule for a file without records was that of 0.2, so some seeds failed.

**Fix.** The default is the range 136 to 141, which must contain every pair of features and every shape of query. No query is skipped, and `no_coverage` is an expected answer.
The generator writes those inputs, `<CNV>` and `<CNn>` alleles, sites-only and ungenotyped files of a person, and eight filters. `uncovered_datasets` and the counts in `related_variants` are compared too.
The generator has changed, so seed 139 is another federation now. `test_copies_of_symbolic_alleles_add_up_within_a_record` has the former one's fault.

## Differences

| Difference | Wrong | Result |
| --- | --- | --- |
| `0/0` with DP 0 was a call on a record with a CN key. | The product, and the naive scan of `fedvar-formats` | [Fixed](bugs/found-zero-depth-beside-copy-number.md) |
| A block with CN made the position of an uncalled SNV "absent". | The product | [Fixed](bugs/found-segment-calls-position.md) |
| A site was absent for a list with an invalid entry. | The product | [Fixed](bugs/found-site-absent-beside-invalid-entry.md) |
| The kind of a file without records | docs/counts.md lacked four cases | The table now there was written from the code after reviewing each case, so this one rule of the model is not independent. |
| A line without GT whose AC is 0, a CN key without values, a common entry of a combination, `invalid_variants`, and when `no_genotypes` is omitted | The documents were silent | They state these now. |

**Limits.** The model has one autosome of 1,000 bases. It has no gaps, pseudoautosomal regions, breakends, complex alleles or unverified datasets, which the rule cases cover.
It has no line with the ALT `.` or `*` either. `all_sites_files_equal_a_full_scan` compares their rows and counts with the naive scan of `fedvar-formats`.

**Cost.** None in the product, apart from the linked fixes. The run time of the test was not measured.
