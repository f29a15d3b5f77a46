# Ordinary words in a position's title refused a list

Finder: the tester of lists.

`POS (normalized)`, `Position (lifted to hg38)` and `Position(s)` were refused.

Cause: `base_unit_text` lacked these words.

Fix: it has them. `lifted from` stays refused, because its assembly is not that of the positions.

Cost: none known.

Test: `position_title_with_processing_steps` in `tests/lists/cases.toml`.
