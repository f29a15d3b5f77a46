# A table export of `combine` lacked the combined groups

**Found by** the tester of the clients. The exporter wrote only the groups of each entry.

**Fix.** They are in the metadata `combined_groups`. Further rows would have broken programs that expect only the list's entries. Reading
that code also showed that an inconclusive answer had `combined_carrier_count: 0`, which is now omitted.

**Cost.** One more entry of metadata. A reader of an inconclusive export finds no `combined_carrier_count`.

**Test.** `test_export_has_the_combined_groups`.
