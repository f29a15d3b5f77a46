# An untitled row that starts with its number was answered at another position

**Found** as a lead of 0.4, and shown by an independent tester of 0.5. `"1","1",500,"G","T"`, as R writes it, was "absent" at chr1:1, and `chr1,12,300,G,T` at chr1:12.

**Cause.** Five untitled fields whose third is a number are ANNOVAR's contig, start, end, REF and ALT, and the end of spelled alleles was never read.

**Fix.** Where the roles are guessed, an end that the alleles cannot have gives the row the error `other end`. Titles or a stated position column decide by themselves, so an `End` of a gene there changes nothing.

**Test.** `row_number_or_digit_separator_before_untitled_fields` in `tests/lists/cases.toml`.
