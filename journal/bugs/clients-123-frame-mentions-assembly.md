# Python answered a frame on another assembly than it mentioned

**Found** by an independent tester of 0.5. `annotate` gave "absent" on GRCh38 for frames whose CSV file the list parser refuses: an accession of GRCh37, `pos_hg19` equal to the position, a note, or an index named `build`.

**Cause.** To save time, only columns whose title or first 200 cells are an assembly went through the list parser.

**Fix.** A column also goes through it if its title or any of its texts mentions another assembly than the query's, and so does a named index. The parser still decides, so a lifted position changes nothing.
Sending every column through the parser would be simpler, but would refuse frames for columns that look like variants, and parse every cell of a genome's table.

**Test.** `test_frame_states_another_assembly_as_a_list_does` and `test_index_of_a_frame_states_an_assembly`.
