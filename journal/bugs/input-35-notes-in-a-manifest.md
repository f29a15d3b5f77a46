# A manifest with remarks is refused

Finder: a tester.

Cause: every unknown title is refused, so that a misspelled `person` or `targets_path` cannot be ignored.

Failed attempt: the last columns could have a title of free text, unless a note stated a withdrawal. The tester of the clients found
that such a column absorbed half of an unquoted `Smith, John`, which merged two people, and that `consent revoked` was accepted and
counted. No list of words recognizes every withdrawal, and wrong counts are worse than a refusal, so the change was undone.

Decision: the refusal is the intended behavior. Its message names the column and the accepted titles, and a note can be a `#` line.

Cost: none, because no code change remains.

Tests: `note_hides_no_moved_cell_or_withdrawal` and `test_manifest_with_notes_is_refused_with_the_column`.
