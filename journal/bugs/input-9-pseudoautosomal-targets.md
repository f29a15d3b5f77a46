# Two pseudoautosomal targets were resolved wrongly

**Found by** the tester of clients and the tester who followed its leads. A `c.` variant of a transcript's Y copy was "absent", and the target
`PAR1` was answered for all of X.

**Causes.** Only genomic spellings moved to X. The alias for records that PLINK puts on `PAR1` also applied to a bare name.

**Fix.** The exons move to X before the position is mapped, because references mask these bases of Y. The bare names are refused: `PAR1` is
also an alias of a gene, so neither reading is safe. [Beacon's limits](found-beacon-allele-patterns.md) were a third case.

**Cost.** `PAR1`, `PAR2`, `XY` and `25` need a start and an end as regions.

**Tests.** The rule cases `transcript-on-y-copy` and `position-limits-on-y`.
