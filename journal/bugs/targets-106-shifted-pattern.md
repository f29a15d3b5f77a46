# A pattern missed an indel that is spelled further right in its repeat

Found by an independent tester of 0.4. Beacon gave `exists: false` for `CAC` at the last base of a `CA` repeat, which is the spelling of HGVS and of the member's own file, if the request had no exact REF.

The filter moved the indel's position, and kept its left-aligned bases. Without a limit on the position it tried no shift. It now compares the patterns with each rotation of the allele, with
and without its anchor base. The rotations follow from the allele and the stored length of its repeat, so no reference is read, and at most one unit of shifts is tried.

Such a variant is related, and Beacon answers 422 for a range. Making it a hit was rejected: the listed row would have alleles that do not match the filter.

Test: `pattern_may_match_each_spelling_in_a_repeat`.
