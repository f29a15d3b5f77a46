# A list lost the END of a symbolic allele

The tester of the clients uploaded `chr1 100500 N <DEL> END=160000` and got "absent", beside a call with 99% reciprocal overlap.

**Cause.** Only five columns of a VCF line were read, and no spelling had an end, so only calls within 100 bases of POS were related.

**Fix.** END, SVLEN or an end column gives the entry `1-100500-N-<DEL> END=160000`. The variant with that end travels as the query's
other reading, and the matcher takes the event's span from it.

**Options.** Setting the end of the queried variant itself would also reach 0.2's workers, but it changes the span for coverage and
counts. HGVS is limited to 100,000 bases.

**Cost.** Such an entry reads its whole span. A 0.2 coordinator refuses the spelling, and a 0.2 worker ignores the end. A call at the
same POS with another end still matches.

**Test.** `structural_ends` and `structural_end_column` in `tests/lists/cases.toml`, which failed without the fix.

## Found by the tester of this fix

The end was still lost for a column `SVLEN` or `SV_end`, and for `End` beside a variant in one cell, which gave "absent". Those titles had no
role, and only coordinate columns looked for an end. Both now do. `structural_length_column` and `structural_end_beside_a_variant` failed
without the change.

## Found by the tester of the second fix

`4` under `Size (kb)` was read as 4 bases, which gave "absent", and a length such as `4.5` was dropped. A title's role ignores its
parentheses. Now a symbolic allele without an end is an invalid row unless its length is a whole number of bases. Converting the unit was
rejected, because a rounded size gives no exact end. The cost is an error for rows that 0.2 answered without their length.
`structural_length_in_kilobases` and `structural_length_that_is_no_integer` failed with the earlier Python parser.
