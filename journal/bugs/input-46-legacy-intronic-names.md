# A legacy intronic name was read as coordinates, or dropped

**Found by** the tester of the input fixes. `IVS8-1G>C` or `1717-1G>A` beside valid coordinates made the row invalid, which 0.2 answered. In a table of one row, it was sent instead of the change.
`2-2A>G` under `cDNA` was "absent" on chromosome 2 of an assembly without a reference. Under `Paternal,Maternal`, a second variant with such a name, or a donor's, was dropped.

**Cause.** Any word with a digit can be a contig, and the offset's minus sign is a separator. A titled cell in another notation, or in none, is taken for the row's own variant.

**Fix.** In all three parsers, a cell that matches `legacy_intronic_name` is no coordinates. It has no punctuation before REF, so `2-1234-A-G` does not match, and after a chromosome's number its offset has at most two digits.
It is a second variant if its title and the queried column's name different parents, or if the queried change is not an intronic substitution of the same bases, except under a title such as `Name (legacy)`.
Offsets are not compared, because `IVS1-110G>A` of HBB is `c.93-21G>A`.

**Cost.** In a list, a position below 100 cannot be written as `2-12A>G`, nor one below 10,000 as `c301-1234A>G`; `2-12-A-G` and `2:12A>G` work. A typed `2-2A>G` is still coordinates, and so is a listed `2-123A>G`.
A second variant is still ignored under an unknown title if it is a legacy indel or protein name (`185delAG`, `F508del`), or a legacy intronic name with the first one's bases outside the parents' columns.

**Tests.** The `legacy_intronic_name_*` cases of `tests/lists/cases.toml`, `intronic_change_without_a_prefix` and `coordinates_that_resemble_an_intronic_change`.
`test_second_variant_with_a_legacy_name` is an expected failure.

## Needless refusals

**Found by** the tester of this fix. Without titles, a variant beside its own legacy name, separated by a tab, is "several variants". So is a change without an intronic offset beside its legacy intronic name, unless that column's title says `legacy`.

**Failed attempt.** Accepting the untitled name if its bases equal the change's dropped the second variant of `HBB:c.93-21G>A` and `IVS2+1G>A` silently. It was undone, because such a row is ambiguous.
