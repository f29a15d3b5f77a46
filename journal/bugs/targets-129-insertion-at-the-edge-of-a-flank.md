# A symbolic insertion just after a transcript was "absent" under its flank's term

Found by the fuzz target `protein_target`, after 7.6 million inputs. An `<INS>` at a transcript's last base on the contig is `downstream_gene_variant`, or upstream on the reverse strand, and a filter for that term did not read it.

**Cause.** Its span is only that base, which is not in the flank. The searched bases had such an anchor before each exon, and not before the right flank.

**Fix.** The right flank has one too. It supports no "absent".

**Test.** `symbolic_insertion_after_the_last_base_is_found_by_the_term_of_its_flank`.
