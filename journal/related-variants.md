# Related variants, and the share of inconclusive verdicts

## Problem

A complete answer said "absent" for an SNV inside an MNV, for a deletion written as `<DEL>` or as two breakends, and for a record
with REF and ALT exchanged.

| Option | Verdict |
| --- | --- |
| Decompose and convert every spelling | Rejected: phase is often unknown, and structural calls are imprecise, so counts would be invented. |
| Call any overlap inconclusive | Rejected: every SNV under a large deletion would be. |
| **Match only certain spellings; name probable ones, which make the verdict inconclusive** | Chosen. |

Both are pure functions of two normalized variants and the reference. A REF mismatch is found when a row overlaps a query, and not
during decoding, so an SNV costs no read of the reference and summaries store nothing for it. Only SVTYPE and an insertion's SVLEN
are stored with a row.

Four relations go beyond the first rules, because each was still a wrong "absent": a breakend query and a `<DEL>` with the same two
ends; a spelled inversion and `<INV>`; a deletion just under 50 bases and a structural one that it half overlaps; and the query's
own exchange where there is no reference.

## How often

| Data | Queries without a hit | `related_variants` | `no_genotypes` |
| --- | --- | --- | --- |
| `peak --scale 0.03`, its traffic without scans, 150 queries/s for 40 s | 2,425 | 0 | 0 |
| 38 public test files, up to 500 evenly spaced SNVs each, without a reference | 13,577 | 25 (0.18%) | 1,909 (14%) |

`public_files_equal_a_full_scan` prints the second row by file. Each file is queried alone, so one uncovered file decides the verdict.

| Cause of `no_genotypes` | Queries |
| --- | --- |
| Three files with only structural variants | 801 |
| Three gVCFs. Two are encodings of one excerpt, in which `bcftools query` shows GQ or DP 0 for 56% of the probed range | 573 |
| A syntax example with a reference block among plain records | 495 |
| The centromere of chr20, a gap in a benchmark call set | 39 |
| One position in a file of mixed ploidy | 1 |
