# A part of a protein change was dropped, and `p.Ter66dup` panicked

Found by an independent tester of 0.4. `p.Ala2[13]` was searched as residue 213, `p.I59delIF` as the deletion of one residue, and `p.[Trp80del;Ile70Thr]` as its first change.

The parser removed every bracket, and ignored what follows `del`, `dup`, `fs` and `ext`. It now consumes all text. Repeated residues must be those of the range, and must fit the protein. A notation beside
a variant that does not parse is still compared by its residues. The same reading showed that `p.V600delinsGlu` was Gly, Leu and Sec; codes in both letter cases now have three letters.

The duplication of the stop codon indexed past the protein. It gives the same protein, so it is now the target of a retained stop, which is what SnpEff names so.

Tests: `protein_syntax.rs`, with the property `appended_text_changes_the_target_or_is_refused`, and the fuzz target `protein_target`.
