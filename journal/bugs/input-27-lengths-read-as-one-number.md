# Two values of SVLEN were read as one number

Finder: the author of the list fixes, who queried a dataset with its own VCF file, in 2,016 combinations of REF, ALT, END and SVLEN.

One ALT with `SVLEN=100,500`, as splitting a record can leave it, was queried with a length of 100,500.

Cause: the comma was taken for digit grouping.

Fix: such a value is no length unless it has one item for each ALT. Without another end, the row is invalid.

No record of that file was "absent", which an earlier lead had reported: [a call at the same position is related](found-wrong-end-absent.md).
Some are inconclusive, where the lengths of an unknown type contradict END, or END lies within a REF of several bases. `END` equal to `POS`,
or `SVLEN=0`, as the only extent of a deletion makes its row invalid.

Cost: a typed `SVLEN=1,500` is invalid.

Test: `lengths_of_a_split_record` in `tests/lists/cases.toml`.
