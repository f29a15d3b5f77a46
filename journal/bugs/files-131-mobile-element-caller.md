# files-131: a caller of mobile elements was a witness for inversions, breakends and lost transcripts

**Found by** an independent tester, with a file of only `<INS:ME:ALU>`.

**Cause.** Its class `other_sv` also has those types. And any structural type supported "absent" for `transcript_ablation`.

**Fix.** Only such a caller shows `other_sv` without `cnv`, so that combination covers only insertions, unless `other_sv` is declared. That needs no stored field, and holds for every stored call set.
`transcript_ablation` and `transcript_amplification` need a witness for `cnv`. Narrowing the condition's types instead would also have dropped possible matches, such as an insertion that can be a duplication.

**What remains.** The caller is still a witness for an insertion that is no mobile element, because the 16 bits of a `TypeSet` have no type for those.

**Tests.** `test_caller_of_mobile_elements_covers_only_insertions` and `test_loss_of_a_transcript_needs_a_caller_of_copy_numbers`.
