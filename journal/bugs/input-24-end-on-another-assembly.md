# The first readable end was used

Finder: a review of the previous change to lists.

With `End (hg19)` before `End (hg38)`, a carried deletion was inconclusive, and a 0-based position went unnoticed.

Cause: the assembly in the title of an end was not read.

Fix: a column on another assembly than the position's title, or else the query, is not used. Two ends or two lengths that differ make the
row invalid.

Cost: a symbolic allele whose only end is on another assembly is invalid.

Test: `ends_on_two_assemblies` and `half_open_end_after_a_lifted_one` in `tests/lists/cases.toml`.
