# files-132: three stray records covered a chromosome whose file was missing

**Found by** an independent tester: a file of chr8 with a record every 301 bases, and three that a liftover had moved to chr9. All of chr9 was "absent".

**Cause.** A contig with under 1,000 records had no gaps, whatever the other contigs showed.

**Fix.** The dense contigs of the same people predict a number of small records. A contig of over 1 Mb with under a hundredth of that is a gap, apart from the extent of 100 or more records. Y is exempt, as in the check of density.

| Option | Why not |
| --- | --- |
| The dataset's gaps, which registration also derives from an old summary | They mix the callers, so small variants on one chromosome would end the coverage of a structural caller on all others. |
| Gaps between the stray records | Their bounds would put one person's exact positions into the catalog, and give each person a stratum. |

**Cost.** An extract of under 100 records beside a whole chromosome covers nothing, and its hits are off target. Data of 0.4 keeps its gaps until it is registered again, or its summary is rebuilt: nothing in the catalog shows the case.

**Test.** `test_stray_records_do_not_cover_their_chromosome`.
