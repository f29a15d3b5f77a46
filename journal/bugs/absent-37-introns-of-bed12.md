# A padded or unnamed BED12 line covered its introns

Finder: the tester of answers.

An intronic SNV was "absent" if the target file was padded, had empty names, or had spaces in its lists of blocks.

Cause: a line whose blocks did not parse or fit stood for its whole interval, and empty fields shifted the columns.

Fix: the blocks are found also after empty fields, and can have spaces. Several blocks that do not fit the line refuse the file,
because the padding of each is unknown.

Cost: a padded BED12 file must be converted. A dataset that is already registered with one keeps its coverage until it is
registered again.

Tests: `blocks_are_read_despite_empty_fields_and_spaces` and `blocks_that_do_not_fit_are_refused`.

## Merged scores and absolute starts

The tester of the clients found that the six columns of `bedtools merge -o count,collapse,collapse` were refused as blocks. In a line without
empty fields, blocks are now searched from field 7 on. Test: `scores_are_neither_depths_nor_blocks`.

The introns were still covered if the block starts were positions, the count was `2.0`, or a name had two words in a line without tabs.
All three are now read. Test: `blocks_are_read_despite_absolute_starts_or_irregular_fields`.
