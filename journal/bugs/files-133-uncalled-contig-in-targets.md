# files-133: targets made 40 patients reference on a contig that their pipeline does not call

**Found by** an independent tester. The kit's BED file has chrM, and no file has a record there. m.3243A>G was "absent", and m.8860A>G, which nearly everybody has, had a frequency of 0.2.
Alone, the dataset was refused with `no_coverage`, so another site's record decided whether it was a witness.

**Cause.** A single-sample file covered all its targets, because one patient can well have no variant in a panel's gene.

**Fix.** That still holds for a file, but its call set needs a record on the contig if one of its files has 1,000 records, or if the contig is MT. A joint file of the same calls has always had that rule.
The strata show which call sets have records, so files and both kinds of summary agree, and the rule for MT holds for the data of 0.4 at once. A gVCF is exempt, because its people are missing there.

The first version counted the records of all files together. The history check refuted it: a panel of 100 patients has 1,000 records of a few common variants, and rightly none on some contigs.
A tester then showed that an invariant target of 100 bases left a denominator, so that another site's rare variant became too common and "absent". The rule therefore needs 10 kb of targets on the contig.

**What remains.** One record of the call set on the contig covers it for all its files. A call set of 0.4 has the rule for the other contigs once it is registered again, from files or a new summary.

**Tests.** `test_targets_of_a_large_call_set_need_a_record_on_their_contig` and `test_mitochondrial_records_of_one_pipeline_give_another_no_coverage`.
