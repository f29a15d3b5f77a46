# FORMAT/CN mixed two conventions in one record

**Found by** the tester of summaries. On `<CN0>,<CN1>,<CN3>,<CN4>`, samples with CN 3 and CN 4 both carried `<CN3>`.

**Cause.** Whether `<CNn>` counts one haplotype or both was chosen for each sample.

**Fix.** The record's ALTs decide: `<CN1>` implies totals, and otherwise `<CN2>` implies haplotypes.

**Cost.** With neither, a CN that fits two ALTs makes both present without a count.

**Test.** `test_copy_number_is_a_call_of_at_most_one_allele`.
