# Two variants lie outside the bases that their filter reads (open)

Found by the fuzz target `protein_target`. A filter reads only the bases at which a variant can meet it, and each of these is "absent" under the named condition. `lof` finds both.

| Variant | Missed by | Fix that was not built |
| --- | --- | --- |
| A symbolic insertion just before an exon's leftmost base, whose anchor is in the intron | Terms of the coding sequence, and protein targets | Read one base before each exon. That changes the echoed regions of every such query. |
| A frameshift that keeps over 10 residues beyond its own repeat, as in a run of 30 equal bases that an intron interrupts | Its protein name | For each shift of under 50 bases, walk back from the named residue while the shifted frame gives the same protein. |

Tests, both expected to fail: `symbolic_insertion_before_an_exon_is_found_by_its_possible_terms` and `frameshift_in_an_interrupted_repeat_is_found_by_its_name`.
