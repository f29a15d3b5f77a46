# A delins in over eight records was "absent" under its protein name

Found by an independent tester with `bcftools norm --atomize`: 48 of 54 such names, and none of 72 with up to eight records. The spelled variant was inconclusive.

**Cause.** A run beyond the bound of the search is related to a filtered region only if one of eight short changes there could meet the filter. None of them gives a change of several residues, or a residue that needs two substitutions.

**Fix.** A protein target is related to every such run within 10 bases of its searched bases. The same mistake was in `stop_gained`, among codons that no SNV turns into a stop, so the short changes now include an insertion with a stop in each frame.

**What remains.** The tester also saw `bcftools call` write only a part of a delins, for 89 of 796. The spelled variant is then inconclusive, but its protein name is "absent", because the file states another protein.
Relating every indel in a target's codons would make one common deletion, as in exon 19 of EGFR, hide the answer for all its neighbors, and a name does not tell which edits a caller can have missed.

**Test.** `test_run_of_over_eight_records_is_related_to_its_protein_change`. `test_partly_called_delins_is_related_to_its_protein_change` is expected to fail.
