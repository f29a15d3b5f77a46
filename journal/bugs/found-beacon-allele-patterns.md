# Beacon's allele patterns gave `exists: false`

**Found by** two testers of clients. `referenceBases=N` was false where nobody is genotyped. A bracket with `alternateBases=N` was false for a
carried deletion, as were two empty alleles. A bracket or a wildcard in a pseudoautosomal region of Y was false for carried variants.

**Causes.** A wildcard queries two bases, for the anchor of an insertion, and the first one supplied the genotypes. No pattern matched a symbolic
ALT. The region moved to X, and the filter's limits did not.

**Fix.** Bases before `min_position` are no evidence, so a wildcard has the rules of a single position. A bracket with a type drops the
placeholders; elsewhere a symbolic allele makes such a pattern inconclusive. Conditions that no variant can meet are refused. Limits move with a
region that moves whole, and are refused if they could apply to parts on both contigs.

**Options.** Querying only the one base would have lost insertions that are asked without their anchor.

**Cost.** A pattern without a type is inconclusive beside a symbolic allele. A filter that no variant can meet, or whose limits could apply to both X and Y, gets an error in place of an answer.

**Tests.** The rule cases `beacon-allele-patterns` and `position-limits-on-y`, which fail with the binary of 0.2.
