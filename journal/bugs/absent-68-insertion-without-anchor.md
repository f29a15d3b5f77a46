# A search for duplications missed a tandem copy without an anchor base

**Found by** the tester of matching, as a gap in the fix of absent-68. Sniffles2 can write an insertion with the REF `N` and only the inserted bases as ALT. A search for `DUP` inside or around such a tandem copy was "absent", also through Beacon.

**Cause.** The record is a complex allele. Only pure and symbolic insertions were read in the margins and had the spans of a duplication.

**Fix.** A complex allele that gains at least 50 bases is treated as an insertion of that length. With a REF of one base, the whole length of ALT counts too, so that an exact length or end matches.

**Cost.** The margins also count the carriers of long complex alleles; not timed. Inside the region, or without a reference, the inserted bases are not compared, so an unrelated one can make the search inconclusive, as a pure insertion does.
The open cases of [absent-68](absent-68-duplication-as-insertion.md) apply to this spelling too.

**Test.** The rule case `duplication-as-unanchored-insertion`.
