# A manifest with remarks was refused

Finder: a tester.

Cause: every unknown title was refused, so that a misspelled `person` or `targets_path` cannot be ignored.

Fix: the last columns can have one of a few titles of free text. Before another column it is still refused, because an unquoted
comma would move text into `person`. A note that states a withdrawal is refused, as in a sample sheet.

Test: `last_columns_can_hold_notes`.
