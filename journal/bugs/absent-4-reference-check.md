# Files of another assembly passed the check of REF

**Found by** the testers of reported limits and of answers. A cohort's hg19 chrM was used as the rCRS; panels with 7 of 7 wrong records, and a
file with 40% of another build, were accepted; and without a reference a dataset summary skipped the check of declared lengths.

**Cause.** Only the first 64 records of a range and one in 17 of the others were compared, a verdict needed 8 of them and a majority, and the
check of lengths was in the worker alone.

**Fix.** Every record is compared. A whole file has no minimum, and 3 records and 2% that contradict the reference show a mix. A record whose
ALT has the reference's base counts only towards the majority, because arrays exchange alleles in the right assembly. Declared lengths are checked in
`FileSurvey::new` wherever fewer than 8 bases were compared, which includes files of only symbolic alleles. A summary stores them for registration.
A file of 0.2 whose stored comparison fails today's rule keeps its hits and covers nobody.

**Options.** One threshold for all mismatches would have refused array data. Always trusting the header would refuse lifted files with stale lengths.

**Cost.** One read of the reference for each record at registration and in `summarize`; not timed. Files with over 2% of their records on the opposite
strand are now refused. A file whose few records all match by chance cannot be recognized.

**Tests.** `every_reference_base_is_compared` and `declared_lengths_are_checked_without_a_reference` in `file_coverage`. A test in `reference`
required that a file with 25% wrong bases is accepted, and now requires its refusal.

## An array dataset of 0.2 covered nobody

**Found by** the tester of this fix; a regression. With REF and ALT exchanged in 10% of the records, a dataset lost its coverage in the upgrade, and its file summaries were refused.

**Cause.** Surveys of 0.2 have no count of exchanges, which was read as 0.

**Fix.** Their nuclear mismatches count as exchanges, so only a majority fails. A minority of another build in data of 0.2 is therefore found only when its files are read again.

**Test.** `summary_of_version_3_covers_people_despite_exchanged_alleles_and_one_short_file`.
