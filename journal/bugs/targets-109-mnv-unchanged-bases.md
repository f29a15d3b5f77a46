# An MNV counted for the bases that it leaves unchanged

Found by an independent tester of 0.4. FreeBayes writes two SNVs with up to three bases between them as one MNV. It was a carrier of `p.Val20` with the valine intact, and `splice_donor_variant` with the GT intact.

The terms came from the allele's span. They now come from its changed bases, and the protein from those in the coding sequence, so an MNV across an exon's edge has the protein change
of its exonic part. A residue target, and a silent one, need a change in their own codon.

A complex allele that changes the length still has the terms of its whole span, because its bases have no one alignment.

Test: `mnv_has_only_the_effect_of_its_changed_bases`.
