# A long protein deletion was "absent" in files that cannot show it

Found by an independent tester of 0.4. `p.Trp60_His90del` needs 93 bases. It was "absent" in files of small variants, where the same deletion in `c.` notation was inconclusive.

The condition knew only whether a change alters the length, and any short indel was a witness. It now counts the residues. From 17 on, which is 51 bases, a file must cover long deletions,
or long insertions or duplications. All structural types would have been too many: a file of insertions would support the absence of a deletion.

Tests: `change_of_seventeen_residues_needs_structural_calls` and `test_long_protein_deletion_needs_files_that_can_show_it`.
