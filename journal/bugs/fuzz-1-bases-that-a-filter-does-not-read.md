# Two variants lay outside the bases that their filter reads

Found by the fuzz target `protein_target`. A filter reads only the bases at which a variant can meet it, and each of these was "absent" under the named condition. `lof` found both.

| Variant | Missed by | Fix |
| --- | --- | --- |
| A symbolic insertion just before an exon's leftmost base, whose anchor is in the intron | Terms of the coding sequence, and protein targets | That base is read, and is in the echoed regions. |
| A frameshift that keeps over 10 residues beyond its own repeat, as in a run of 30 equal bases that an intron interrupts | Its protein name | The search goes back from the named residue while any other frame gives the same protein. |

[targets-101](targets-101-unknown-effect-absent.md) has the options, and the case that remains.

Tests: `symbolic_insertion_before_an_exon_is_found_by_its_possible_terms` and `frameshift_in_an_interrupted_repeat_is_found_by_its_name`.
