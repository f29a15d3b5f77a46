# Queries and records moved from Y to X by different rules

**Found by** the tester of answers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A deletion that starts in PAR1 and ends after it was "absent". | The query moved to X, and the record did not. | Its part in the region is also a line of X, on which nobody has a call, so the answer is inconclusive. |
| One pseudoautosomal record made a file of Y cover all of X. | Any record covered its contig. | A file of Y whose records on X all lie in these regions covers only them. |
| A summary had a row twice in an assembly named `GRCh38_no_alt`. | `summarize` moves by the reference's lengths, and queries by the assembly's ID. | Registration refuses such a summary for an assembly that does not move records. |

**Options.** With its calls, the part on X would be "present", but a count of all Y would have the deletion twice.

**Cost.** A deletion across a pseudoautosomal boundary is inconclusive on X even if it has carriers, and a summary with moved records needs an assembly with a standard name.

**Tests.** `test_deletion_across_a_pseudoautosomal_boundary_counts_once` and `test_file_of_y_covers_only_the_pseudoautosomal_region_of_x` in `test_coverage.py`;
`summary_with_moved_records_needs_an_assembly_that_moves_them` in `file_coverage`.
