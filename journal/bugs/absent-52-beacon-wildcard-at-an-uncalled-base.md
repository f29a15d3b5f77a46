# A Beacon wildcard was false at a base without calls

**Found by** the tester of answers, whose random datasets compared Beacon with lookups. With `referenceBases=N`, or without `referenceBases`, Beacon gave `exists: false` where the exact variant was inconclusive.

**Cause.** A wildcard is a query of one position with a filter, which lacked two rules of lookups because it left their lines out. People without a call on the line of another ALT
counted as reference (absent-35). And a dataset whose people are all uncalled on a line with the ALT `.` did not overrule another dataset's unlisted people.

**Fix.** A single position applies both rules, and counts those lines with the code of lookups. For the second, one hash stands for all kept small variants there,
so that a call of any of them in another dataset still supports "absent".

**Options.** The hash of the line without an ALT would not match that call. Turning the wildcard into lookups needs a reference, and cannot list the variants of an omitted allele.

**Cost.** A position with several uncalled lines needs the sets of people; not timed. The protocol is unchanged, and a worker of version 0.2 answers as before.

**Tests.** `test_beacon_wildcard_at_an_uncalled_line_of_another_allele` and `test_beacon_wildcard_at_an_uncalled_base_of_one_dataset` in `test_uncalled_bases.py`.

The tester of this fix found a wildcard inconclusive beside an uncalled indel, although people were called on a line without an ALT. Such a call now counts, as in a lookup
(`test_beacon_wildcard_at_a_called_base_beside_an_uncalled_indel`).
