# `max_length` ignored the other placements of a short symbolic allele

**Found by** seed 32116 of `feature_pairs`. With `max_length` 49, a region in the repeat of a carried `<DEL>` of 30 bases was "absent", although the filter keeps that allele at its written place.

**Cause.** A possible interval had to have one of the types that a file must cover for the filter. Those assume that a symbolic allele has at least 50 bases.

**Fix.** An interval of one known class and length is tested as its row would be. The assumption remains for intervals of unknown length.

**Test.** `test_filter_of_short_variants_keeps_another_placement_of_a_short_symbolic_allele`, and that seed.
