# A TSV file of only four fields was read as 1-based under any title

**Found by** an independent tester. `chrom start ref alt` with tabs or spaces gave "absent" for a carried SNV, although the same cells with commas were refused. So did `2:60137:G:T` under the title `SPDI`.

**Cause.** With tabs, `start` has no role, so that layout found no variant. With commas, each whole line is one variant, so that layout won, and the titles were one unknown cell.
And only an accession marks a text as SPDI.

**Fix.** A delimiter that gives as many titles as VCF fields wins, and the usual refusal follows. The first fix did that only under a title such as `start`, to keep answering files with merely
unknown titles. The tester then showed `Exon Pos Ref Alt`, which was answered on chr2, and no rule tells `Exon` from a foreign word for a chromosome. The second fix refused all unknown titles, and another tester showed ordinary files among those, such as `Chromosome Location Ref Alt`.
So a file now needs `--columns` if its first title is no known one of a contig, or a known title is at another field. The title `SPDI` indicates 0-based positions, like the word "0-based".

The same tester found that Python's `annotate` refused a whole frame for a row with `<NON_REF>`, and a `set` of sites. Both are fixed.

**Tests.** `only_four_fields_under_*` and `spdi_without_an_accession` in `tests/lists/cases.toml`, and `test_reference_block_of_a_frame_has_no_values`.
