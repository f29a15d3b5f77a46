# A large deletion was "absent" in files of small variants

**Found by** the tester of answers and the tester of real inputs. `min_length: 10000`, and Beacon's bracket query for a deletion, gave
"absent" with everybody in `sample_count`. So did a spelled deletion of 20 kb under `--variant-types SNV,INDEL`.

**Cause.** Coverage saw only the filter's `variant_types`. A declared `INDEL` included the long classes.

**Fix.** `VariantFilter::compute_queried_types` keeps the classes whose lengths, spans and alleles can meet every condition. The planner adds
the region's bounds, so `min_end` alone implies a length. It works in both directions: `max_length: 10` or a pattern of one base is not
covered by a structural file. `TypeSet::from_declared_types` limits `INDEL` to under 50 bases. A spelled inversion, and a replacement of at
least 1,000 bases, had counted as small too, and now need structural coverage.

**Options.** The report suggested narrowing the filter's own types, as was done for `min_reciprocal_overlap`. That also drops hits, such as an
MNV of 60 bases under `min_length: 50`, so the types for coverage are separate.

**Cost.** These searches are inconclusive where no structural file covers them, and their denominators are smaller.

**Tests.** The rule cases `coverage-follows-filter` and `declared-indels-are-short`. With the binary of 0.2, 11 and 4 of their steps fail.
