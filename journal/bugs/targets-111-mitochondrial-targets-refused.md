# Valid mitochondrial targets were refused with a wrong cause

Found by an independent tester of 0.4.

| Target | Cause | Fix |
| --- | --- | --- |
| `ND4 R340H` with RefSeq | The transcript is named like its gene, so the echo had two genes. | Of two genes, one that is also a transcript is the transcript. |
| `MT-ND4`, `MT-CO1` | RefSeq has `ND4`, and the alias `MTCO1`. | A mitochondrial gene gets these names with `MT-` as aliases. |
| `NC_012920.1(MT-ND1):m.3460G>A`, `MT-ND1 m.3460G>A` | All text before `m.` was the contig. | Names that are no contig are genes, and the position must be in them. The same holds for `g.`. |

Tests: `test_mitochondrial_transcript_can_have_the_name_of_its_gene` and `test_genomic_change_can_name_its_gene`.
