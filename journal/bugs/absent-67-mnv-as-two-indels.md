# An MNV was "absent" if a file wrote it as a deletion and an insertion

**Found by** the tester of answers. `g.1001_1004delinsCGTA` was "absent" beside `1000 TA>T` and `1004 T>TA` on one haplotype. So was `1001 AC>GA` beside `1000 TA>GG` and `1002 C>A`.

**Cause.** Only substitutions inside an MNV were its components.

**Fix.** A short indel whose repeat overlaps an MNV of under 50 bases is a component. It is related only with an opposite indel of equal length that does not cancel it.
A substitution that overhangs the MNV and agrees on the shared bases is a component too. Queries of SNVs and indels are unchanged.

**Not covered.** Three or more indels without such a pair, and the reverse: a queried indel is not related to an MNV record. The MNV's carrier has that indel only in one of several alignments, and the rule would make ordinary indels inconclusive.

**Cost.** An MNV query reads the left margin of a complex one. The rule does not compare phase or bases, so an unrelated pair can make an MNV inconclusive.
Of 1,500 random MNVs, 2 became inconclusive. With a coordinator of 0.2 and a new worker, 93 did, because that coordinator can list one indel as related.
As with one component SNV, a dataset with only an overhanging substitution is omitted from `result.datasets`, and its site has `"exists": null`, while the verdict stays "absent".
One indel had that effect too: see [the regression](absent-67-regression-omitted-dataset.md).

**Tests.** The rule case `mnv-as-insertion-and-deletion`. Both cases that are not covered are expected to fail in `tests/variants/test_other_representations.py`.
