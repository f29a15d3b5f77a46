# An SNV was "absent" on an uncalled line with the ALT `*`, and inside an uncalled MNV

**Found by** the tester of the fixes for evaluation, in an all-sites VCF with `./.` for everybody.

**Cause.** The decoder kept no row for a line whose only ALT is `*`. The rule of absent-35 compared only the first bases of two variants.

**Fix.** An uncalled MNV or deletion counts at each of its bases, unless a called line has a row there, as it does since count-39. A line with only the ALT `*` and an uncalled sample
has the row of an SNV without a carrier. Its calls are no evidence for a type that the file does not cover.

**Options.** Reading `*` like `.` would make every variant beside such a line of a split joint file need the sets of people.

**Cost.** Resident keys and hot blocks leave a lookup at those bases to the blocks. A summary from before this fix has no row for `*`. Such a summary, a deletion that left-aligns before its line,
or a reference call in another file can make a called base inside a wholly uncalled deletion inconclusive. The people are still unlisted in the counts.

**No bug.** With `pass_only`, an uncalled variant line that fails FILTER is excluded and still counts as coverage, as documented, so its variant is "absent".

**Tests.** `test_later_bases_of_an_uncalled_mnv_are_inconclusive`, `test_uncalled_line_with_a_spanning_deletion_allele` and `test_snv_inside_an_uncalled_deletion` in `test_overlapping_lines.py`.

## Later finds

**Found by** the tester of this fix.

**A call on a line with the ALT `*` made an SNV "absent" beside an uncalled SNV**, but only if somebody else was uncalled on that line, because it has no row otherwise. This was a regression.
The row now counts like the deletion that it denotes: only if it has no call. Test: `test_call_of_a_spanning_deletion_beside_an_uncalled_snv`.

**A region was "absent" although each of its bases had an uncalled line with the ALT `*`**, because `has_unlisted_person` looked only for the ALT `.`. It now takes both in a region of several bases.
Doing so at a single position made a called SNV's base inconclusive. Test: `test_region_of_uncalled_lines_with_a_spanning_deletion_allele`.

**Cost.** A hot block declines a region that has such a row and no hit.

**Open.** A region of several bases inside an uncalled deletion is "absent" if it has no uncalled line with the ALT `.` or `*`. No fix was tried: hot blocks would have to decline each region with an uncalled variant.
Test: `test_region_inside_an_uncalled_deletion`.
