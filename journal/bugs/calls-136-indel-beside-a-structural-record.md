# A spelled indel was absent beside a structural caller's record of it

**Found by** an independent tester of 0.5, the last with real output of Dysgu 1.10.

| Carried record | Absent query | Cause | Now related |
| --- | --- | --- | --- |
| `<STR43>` at a locus of 31 units | The insertion of 12 units | It needed a reciprocal overlap of 50% with the whole locus. | Every spelled indel whose repeat overlaps the locus, in both directions |
| A deletion of 36 bases as two breakends | That deletion | A small query ignored structural possible intervals. | What would be related to its symbolic form |
| A spelled indel of 30 to 49 bases, one base off | The true indel | Two small variants were compared only as haplotypes. | An indel of the same type whose repeat overlaps, and whose length differs by at most 1 |

The count of `<STRn>` is not compared, because the key lacks the unit, and long alleles are estimates. A possible duplication of 50 bases or more stays unrelated to a small query: most are the reading of a spelled insertion,
so they would make every shorter allele of that repeat inconclusive. SVTYPE would tell Dysgu's records from precise ones, but a spelled variant's key does not keep it.

**Test.** `tests/variants/test_structural_spellings.py`.
