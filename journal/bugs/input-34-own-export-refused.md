# A VCF export was refused as a list

Finder: the tester of answers.

A symbolic deletion without an end was exported with END equal to POS, and that row of a list was invalid.

Cause: the export wrote the end of REF, and the parser took any END that it had not used for an unreadable end.

Fix: the export omits END unless it lies beyond REF, and the parser reads END equal to POS as no end, which also covers earlier
exports.

Cost: a symbolic allele without its own end has no END in a VCF export.

Tests: `end_at_the_position` in `tests/lists/cases.toml`, and `test_symbolic_allele_is_exported_with_only_its_own_end`.
