# A BEDPE file was answered for its first regions only

**Found** as a tester's lead. With `--regions-file`, `17 10 11 17 100 101 DEL` was "absent" although the second region has a variant.

**Cause.** Fields after the third were only searched for an assembly.

**Fix.** A line whose fields 4 to 6 are another region is refused. Querying both would be a guess too: `bedtools closest` writes the same layout, and means the first.
An overlapping region, as `bedtools intersect -wb` appends it, changes nothing. Without `chr`, field 4 can be a count of `bedtools coverage`, so it must equal the line's contig
and precede a later range. A file of only translocations without `chr` therefore still passes as BED.

**Test.** `bedpe_of_a_deletion`, `bedpe_of_a_translocation` and `bed_with_an_overlapping_region_or_counts` in `tests/lists/cases.toml`.
