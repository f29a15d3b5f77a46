# Variants were lifted or resolved to another allele

**Found by** the tester of the clients.

| Showed | Cause | Fix |
| --- | --- | --- |
| 19 of 100 carried mitochondrial variants were absent in a lifted dataset. | UCSC's chain maps to hg19's chrM of 16,571 bases, and the reference had the rCRS. | A block lifts only if the chain states the length of the reference's contig. |
| 25 of 100 carried rsIDs were absent with hg19's FASTA file. | ClinVar's positions are those of the rCRS. | Mitochondrial rsIDs and genes are refused there, as transcripts were. |
| An indel in (CA)5 was counted as that in (CA)6. | The compared span ended with the repeat's last base. | It includes the base after the repeat. |

**Options.** Refusing the chain would also lose its nuclear contigs. Trusting the spelling `chrM` in an identifier file fails for a renamed ClinVar file.

**Cost.** An indel whose repeat ends with its block is not lifted. With hg19's chrM, mitochondrial targets need genomic coordinates.

**Tests.** `variant_without_a_certain_spelling_is_not_lifted` and `tests/variants/test_mitochondria.py`.
