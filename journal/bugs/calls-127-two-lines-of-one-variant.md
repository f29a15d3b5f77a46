# Two lines of one variant are one allele (open in part)

**Found by** an independent tester of 0.5. A person's lines that normalize to one variant are merged by their highest dosage. With `1|0` and `0|1`, `min_dosage` 2 was "absent".
With two deletions of one unit on one haplotype of a repeat, the deletion of two units is "absent".

**Fix.** The merged call keeps a bit for each haplotype. With both, it may have two copies, as `./1` may, so such a miss is inconclusive. The count stays 1, because two files can be phased independently.

**Not fixed:** the two deletions. A line does not keep its written position, so the builder cannot tell them from a duplicate line. Two designs were worked out, and neither was built.

| Design | Why not |
| --- | --- |
| A fact on a call that is merged from several lines of one file | The search of composites would need the allele twice, and the clusters of keys and of hot blocks, which have no facts, would have to show it. |
| The decoder adds a possible interval | It sees one record at a time. Ranges and pieces end anywhere, so files and summaries would differ. |

**Test.** `test_variant_on_both_haplotypes_may_have_two_copies`. `test_two_deletions_of_one_unit_may_be_a_deletion_of_two` is expected to fail.
