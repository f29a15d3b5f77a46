# Rows of a MAF file were invalid

Finder: the tester of lists, as a lead.

A row with `HGVSc`, an Ensembl `Transcript_ID` and `RefSeq` gave "several transcripts".

Cause: both titles were those of the change's transcript.

Fix: beside an Ensembl transcript under `Transcript_ID`, `RefSeq` holds cross-references, and is not used.

Cost: the assembly's annotation must have the Ensembl transcript.

Test: `transcripts_of_a_maf_file` in `tests/lists/cases.toml`.
