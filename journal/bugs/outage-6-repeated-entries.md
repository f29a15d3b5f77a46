# A list that repeated one entry exhausted a coordinator's memory

**Found by** a tester who followed the leads of others.

**Symptom.** A `records` list with 250,000 copies of a symbolic variant that matches 100 ends took each coordinator that served it past 4 GiB.

**Cause.** A repeated entry is stored once and rendered for each copy. Every limit counted distinct variants.

**Fix.** The rows, groups and text of all entries, with their repetitions, are measured before the answer is stored. Above 500,000 rows
or 96 MiB of text, the query gets `too_large`. `interim` omits the entries above a tenth of that.

**Cost.** One pass over the entries for each rendering. A document that version 0.2 stored with over four times a limit
gives 413, where it exhausted the memory before.

**Test.** `rows_of_repeated_entries_are_limited`.
