# An empty CNV file covered SNVs

**Found by** a tester who followed up leads. In a dataset of one CNV file for each patient, an SNV was "absent", and a deletion in one of four
patients had the frequency 1.

**Cause.** A file's types came from its records, and a file without any covered small variants.

**Fix.** An empty file takes the kind of the dataset's files whose headers declare the same keys, and among both kinds the one that its person
lacks. Where that is ambiguous it covers nothing. `CoverageResolver` decides this for files and summaries, and for datasets of 0.2, whose headers count as equal.
In a version 3 summary, such a file covers nothing until the summary is updated.

**Options.** The header alone does not decide: some callers declare SVTYPE and write both kinds. The other files alone do not either, in a lab with an SNV
file and a CNV file for each patient. A refusal would block a weekly update because of one patient.

**Cost.** Nine or more bytes for each file in the registration record and the update state.

**Test.** `empty_file_covers_the_types_of_its_caller` in `file_coverage`.

## One long deletion uncovered every empty file

**Found by** the tester of this fix; a regression. A panel patient's only call was a deletion of 60 bases. The 18 patients without a call left the
denominator, and a frequency filter gave a wrong "absent".

**Cause.** That file was all structural, so the caller seemed to write two kinds of file, and one empty file was ambiguous.

**Fix.** A file shows a structural caller only by a structural key in its header, or by a record that a caller of small variants does not write. If one known header
has both kinds and nobody has a structural file beside a small or an empty one, an empty file covers small variants.

**Options.** The header alone would take an empty file of a converted CNV table, which can declare only END, for one of small variants.

**Limit.** Data of 0.2 has no headers. With a file of only symbolic calls, a person whose only file is empty stays uncovered until a new registration or summary.

**Test.** `file_with_only_a_long_deletion_uncovers_no_empty_file`.

## The upgrade still uncovered a panel's empty files

**Found by** the tester of the previous fix; a regression. With one patient's file of only a `<DEL>`, the limit above turned "present" into "absent" under a
frequency filter. In a version 3 summary, a spelled deletion sufficed if another file had a `<DEL>` on the contig.

**Cause.** The rule for a caller that writes both kinds did not apply to the unknown header of 0.2.

**Fix.** It applies to every header, which removes that limit.

**Cost.** In data of 0.2 where some people have only a CNV file, others only an SNV file, and nobody both, an empty CNV file covers SNVs as it did in 0.2,
until a new registration or summary. `test_structural_caller_in_old_summary` shows that.

**Test.** `empty_file_in_summary_of_version_3_covers_snvs_despite_a_structural_file`.

## What a summary of 0.2 can still show

It has the kinds of record and the extent of SNVs for each contig, over all files. A file on whose contigs no file has an SNV now covers no SNV, and neither does any file on a contig with only structural records.

**No fix is possible** for the rest, which includes count-16. An empty CNV file and an empty SNV file have the same state, because 0.2 stored nothing of a header; `version3-panel.fvs` and
`structural-summaries-0.2/empty-file` need different counts. Leaving such people out gave a wrong "absent" under a frequency filter, as described above. Short calls with and without SVTYPE are the same rows.
