# A search for duplications missed one that is written as an insertion

**Found by** the tester of answers. Long-read callers write a tandem duplication as an insertion. A region inside it, or its exact extent, was "absent" with `variant_types: [DUP]`, also through Beacon.

**Cause.** An insertion's span is its anchor base, which was outside the region. The rule also assumed that the insertion is at the duplication's left end.

**Fix.** If a selection has no hit, and its filter can keep a `DUP` but not every structural type, the worker lists the structural insertions within 20,000 bases on each side. One that exists or is uncalled gives `related_variants`
if a duplication of its length that starts or ends at it overlaps the selection and passes the filter. With a reference, spelled bases must share a sampled 16-mer with that duplication, so other insertions do not count.
Hot blocks and resident keys answer no filtered region.

**Open.** These remain "absent":

- An insertion over 20,000 bases from the region. No index or summary stores the longest insertion, so an exact margin needs a format change.
- A region without a filter, or whose filter keeps every structural type, as `SV` does. A first version of the fix included `SV`, and failed the specification's case `svlen-without-end`, which expects `"exists": false` on both sides of an `<INS>` with SVLEN.
- An insertion outside the region whose only evidence is a line without GT in a file with a withdrawn person.

**Cost.** Two more reads of up to 20,000 bases, one after the other, for each such selection. They are not part of the query's estimated cost.
In single runs of a search for `DUP` without a hit, at a site latency of 200 ms, one region went from 0.22 to 0.63 s, and 200 regions from about 0.7 to 1.4 s. Uncached files take 3 times the reads and about 4 times the bytes.
An `<INS>` with SVLEN makes such a search inconclusive within that distance. Of 44 searches that should be "absent", 4 are inconclusive, against 1 before the fix.

**Tests.** The rule case `duplication-as-insertion-outside-region`. `tests/variants/test_tandem_copies.py` is expected to fail.
