# Type and length filters missed other spellings

**Found by** the testers of real inputs, of answers and of clients. `DEL` missed `<CN0>`, a `<CNV>` with CN 0 and a deletion with inserted bases;
`INV` missed a spelled inversion; `min_length` dropped symbolic alleles without an end. `<CN0>` was off target under declared `DEL,DUP`.

**Cause.** Each variant had one class, a span of zero was a length of zero, and a region had no related variants.

**Fix.** Where the spelling decides the type, the variant is a hit: `<CNn>` by its number, a mobile element, a reverse complement. Where it
leaves the type or the end open, `VariantFilter::may_match` makes a region without a hit inconclusive with `related_variants`.

**Options.** A `<CNV>` could be typed for each person from FORMAT/CN, but blocks and summaries keep only a dosage. Coverage could use SVTYPE,
but the coordinator adds baselines for rows without attributes, so `<CNn>` is typed by its ID alone.

**Cost.** A filtered region without a hit visits its rows once more. The answer does not name the related variant. The signal travels as a
reserved hash among the uncalled variants, which a coordinator of 0.2 reads as `no_genotypes`.

**Tests.** The rule cases `other-spellings-of-a-type` and `declared-losses-and-gains`. With the binary of 0.2, 15 and 1 of their steps fail.
