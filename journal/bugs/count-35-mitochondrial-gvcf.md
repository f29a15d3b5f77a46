# A gVCF of only chrM made its person missing on the nuclear contigs

**Found by** the tester of answers. With such a file beside each exome, a variant of 1 person in 10 had a `carrier_frequency` of 1.0.

**Cause.** A single-sample file covers all targets, and a gVCF requires a call wherever it covers.

**Fix.** Every other contig is a gap of a gVCF with only mitochondrial records. The same holds for an empty file if all gVCFs with its keys are mitochondrial,
which the first fix missed, as the tester of coverage found.

**Options.** The same for every contig on which a gVCF has no record would hide a lost shard: the person's plain VCF of chrM would make them reference there.

**Cost.** A person with only such a file is uncovered on the other contigs, instead of missing. Existing datasets keep their coverage until they are summarized and scanned again.

**Tests.** `test_mitochondrial_gvcf_covers_no_other_contig` and `test_mitochondrial_gvcf_without_records_covers_no_other_contig` in `test_file_kinds.py`.
