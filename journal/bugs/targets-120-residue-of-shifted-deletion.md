# A residue was "absent" beside a deletion that is named by it

Found by an independent tester, with a model that names random haplotypes naively. In Leu (TTA), Lys, Leu (CTG), the deletion of the first two codons is `p.Lys21_Leu22del`, and `p.Leu22` was "absent".

## Cause

A deletion can move further in the protein than in the DNA. The filter accepted it for each residue that it can remove, but the searched codons allowed only for deletions of one residue.

## Fix

A position reads all earlier coding bases since [targets-101](targets-101-unknown-effect-absent.md), which finds the reported case. The same mistake remained on the other side: the deletion of the last two codons was not read for `p.Leu20`.
The remote bases now end with the last codon from which a deletion of any length can move back to the residue.

The same model then showed a duplication of a splice donor, `c.158+1_158+6dup`, which is also an insertion in the last codon of the exon. A target with an operation was related to it, by the comparison of whole proteins, but a position was "absent".
An `Effect` now keeps the effect of its coding placement when a milder one is chosen, and each target is tested against that too.

Tests: `deletion_is_found_by_each_residue_that_it_can_remove` and `coding_placement_of_an_intronic_insertion_is_related_to_its_residue`.
