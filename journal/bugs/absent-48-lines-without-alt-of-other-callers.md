# A structural caller's line with the ALT `.` was taken for a gVCF block

**Found by** the tester of answers. After `bcftools view --trim-alt-alleles`, a file of only structural calls made SNVs "absent". A CNV or ploidy file with neutral segments
made its person missing for every SNV, so a frequency of 0.1 became 1.0. GangSTR's reference lines covered every SNV.

**Cause.** Any line without a variant was a reference block if it had END, and otherwise showed a caller of small variants.

**Fix.** It is neither if it has SVTYPE, a REF of structural length, or END with a REF of several bases. Nor is a line with END and the ALT `.` that has no depth or quality,
and no GT or the REF `N`. Blocks with FORMAT/CN are unchanged. A line with SVTYPE and an END at least 1,000 bases further shows a structural caller.

The first fix dropped these lines with their missing calls, so `./.` counted as reference for a `<DEL>`, as the tester of coverage found. Now such a line with END and a REF of one base is a block
for structural variants in any file with blocks, which includes registrations of 0.2, and a missing GT on it gives a structural file blocks.

That left out a file with SNVs whose only uncalled segment is under 1,000 bases, so a declared `DEL` was "absent" there. Letting that segment show a structural caller failed: its tester got
"absent" for every structural type from a gVCF. It now gives its file blocks, which apply only to declared structural types (`test_person_of_a_short_uncalled_segment_beside_snvs_is_missing`,
`test_short_uncalled_segment_gives_a_gvcf_no_structural_coverage`).

**Cost.** The people of a file with an uncalled segment are missing for structural variants outside its called lines, as in 0.2. A file with only the other such lines covers nothing. A neutral segment with a real REF and GT `0/0`, and without SVTYPE or CN, cannot be told from a block.
The next `summarize` reads every file again. Existing datasets keep their coverage until they are summarized and scanned again.

**Tests.** `test_line_without_alt_of_another_caller_covers_no_small_variant`, `test_person_of_an_uncalled_segment_is_missing` and `test_trimmed_deletion_shows_a_structural_caller_and_no_gvcf` in `test_file_kinds.py`,
and `test_neutral_segment_calls_a_declared_structural_type` in `tests/upgrade`.
