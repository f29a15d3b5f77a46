# Four wrong consequences

Found by independent testers of 0.4.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A stop at a selenocysteine was not `lof` | The residue was stored as unknown. | An annotated TGA is `U`, also where an edit leaves the codon as it is. Only a readthrough stays unknown. |
| TAC>TAA in a first codon was `start_lost` | Ensembl's GFF3 has no `cds_start_NF`, and phase 0 hid the unknown start. | A nuclear coding sequence that starts at the first base and not with ATG does not map. |
| A query on one transcript counted a second gene with its symbol | The filter chose a main transcript for each locus, and the annotator only the stated one. | Both use one list. A symbol alone has the main transcript of each gene, and then echoes none, so that the echo is the same query. |
| Another transcript's exon was `intergenic_variant` | Only main transcripts within 5,000 bases were tried. | In a gene's span, its other transcripts are tried, and otherwise only the gene is named. The filter agrees. |

A lead of the same report: a mitochondrial start codon that changes to another one of the same residue, such as ATT>ATC, was `start_lost`. It is now retained.

Tests: `test_selenocysteine_has_consequences`, `test_transcript_without_a_known_start_has_no_start_codon`, `test_second_gene_with_the_symbol_counts_only_for_the_symbol`,
`test_variant_in_a_gene_is_not_intergenic` and `other_mitochondrial_start_codon_is_retained`.
