# A row that contradicts its own `c.` change was answered

Found by an independent tester of 0.4. An old report has coordinates of an old build and an old transcript version. One such row in four passes the check of REF, and was "absent" 130 kb from its own gene,
because a notation on a transcript that the annotation lacks was not compared.

| Option | Result |
| --- | --- |
| Refuse only outside the gene | Builds differ by less than the length of many genes, so wrong coordinates in an intron pass. So do another ALT, and a position that is off by one. |
| Compare on the annotated version as if it were the stated one | Refuses the right rows of a transcript whose start codon has moved. |
| Compare on that version, and accept what renumbering explains | Chosen. |

A new version adds or removes whole codons. So another variant is accepted only if it is at an exon of the gene, at another site, and, for two coding SNVs, at the same base of a codon.
If no version maps the change, as for an unknown accession beside a gene, or a legacy number, the variant must be within the gene's flanks.

Wrong coordinates that hit an exon of the same gene in the same frame are still answered. Only the old version's exons could tell.

Test: `test_change_on_a_missing_transcript_is_compared_with_its_gene`.
