# An hg19 VCF was answered on the other mitochondrial sequence

The tester of the clients got "absent" for a carried variant in a list with `##contig=<ID=chrM,length=16571>`, on a reference with
the 16,569-base sequence.

**Cause.** hg19 is an alias of GRCh37, and the stated length of chrM was ignored.

**Fix.** A client does not know the reference, so it names the sequence: mitochondrial rows get the contig `NC_001807.4` or
`NC_012920.1`, and the query refuses the one that its reference lacks. Refusing the file would lose its valid nuclear rows.

**Cost.** The `input` of those rows changes. `chrM` with only the word hg19 stays on the reference's sequence, because that word is
used for both.

**Test.** `test_mitochondrial_row_is_answered_only_on_its_own_sequence`, which failed in both directions without the fix.
