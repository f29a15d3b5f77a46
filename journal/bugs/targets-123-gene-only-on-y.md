# A region ignored a pseudoautosomal gene that is annotated only on Y

Found by trying pseudoautosomal targets with full references. Such a gene's own targets moved to X, and were right. But a region looked up the genes of X only, so `lof` was "absent" beside a stop codon,
or refused if X had no other gene there, and the row was `intergenic_variant`. Annotations with the gene on X, or on both, were right.

## Fix

The filter and the rows share one lookup, which adds the genes of Y's copy whose symbol is not on X, with their transcripts moved.

Test: `test_pseudoautosomal_gene_that_is_annotated_only_on_y_counts_in_a_region`.
