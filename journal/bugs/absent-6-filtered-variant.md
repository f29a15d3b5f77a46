# A variant that the filter left out was "absent"

**Found by** the tester who followed the leads on answers. With 8 carriers of 10 and a frequency filter, the answer was "absent" with 10
unlisted people, and the VCF export said `AF=0`.

**Cause.** The evaluator dropped the row, which left only the baseline.

**Fix.** Such a variant is inconclusive with the new reason `filtered`, and has no counts but `sample_count`. The coordinator knows that for a
spelled variant. A symbolic query matches every end, so the worker reports an existing match that it left out.

**Compatibility** shaped three choices:

- The worker's report is a related variant that equals the query. It needs no new field, and a coordinator of 0.2 turns it into "inconclusive".
- A new format of stored documents would be unreadable at old coordinators during an upgrade. The flag is in a skippable zstd frame instead,
  and they find `lacks_genotypes` set.
- The command line of 0.2 cannot decode an unknown reason. It sends no `User-Agent`, so such a request gets `no_genotypes`. A separate Boolean
  field would have left every other client with an inconclusive answer without a true reason.

**Cost.** A Beacon sequence query whose `variantType` contradicts its alleles is now 422, and not `false`.

**Tests.** The rule case `variant-left-out-by-filter` (8 steps fail with the binary of 0.2), `tests/questions/test_filtered_variants.py`
(all 4 fail), and `feature_pairs`.
