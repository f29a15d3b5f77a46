# A withdrawn person stayed in the answers

**Found by** the testers of known limits and of answers.

## A sites-only file with `person`

**Symptom and cause.** Its variants stayed "present" after the withdrawal, because only sample columns had people.

**Fix.** The file belongs to its `person`, like a file whose caller does not genotype. `summarize` now leaves both kinds out, where it
used to refuse the second, and reads such a file again when its person is withdrawn or reinstated.

**Cost.** A summary merges such records without their file, so no mask can remove them. Registration refuses the summary until
`summarize --samples` has run. A sites-only file without `person` has no fix: its bytes are equal whoever the carrier is.

## A line without GT

**Symptom and cause.** It stayed "present" while any person of its file remained, although only the withdrawn one had its reads.

**Fix.** Such a call names its file's people by a hash. A withdrawal turns it into a mark that is no hit and prevents "absent": when a block is built, when
an update keeps the row, and when a mask is applied. A refusal would have blocked the withdrawal. Treating the people as merely missing would have
given "absent" for a remaining carrier.

**Cost.** The variants of such lines are inconclusive after a file's first withdrawal, and their blocks do not become hot for that dataset.

## `--rebuild` of a damaged version

**Symptom and cause.** The sheet was refused if a withdrawn person's file had been removed, because only the damaged version knew the name.

**Fix.** The people come from the newest readable version. Accepting unknown names was rejected, because a typing error would lose a withdrawal.

**Tests.** `test_line_without_genotype_is_inconclusive_after_a_withdrawal`, `test_sites_only_file_is_withdrawn_with_its_person` and `test_rebuild_remembers_withdrawn_person_without_file`.
