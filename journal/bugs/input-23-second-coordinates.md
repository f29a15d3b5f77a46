# Another contig or another variant in a second cell was ignored

Finder: a review of the previous change to lists.

`17,101,A,C` beside `chr13:g.101A>C`, or beside `17:101:A:G` under `SNP`, was "absent".

Cause: only the positions of two cells were compared, and a marker's name not at all.

Fix: the autosomes of both must be equal. A marker's SNV must have the row's bases, in either order and on either strand. A name with those
bases at another position of the contig stays accepted: a lifted table keeps exactly such names.

Cost: a marker that a liftover moved to another chromosome makes its row invalid.

Test: `other_contig_in_another_notation` and `marker_names_of_other_variants` in `tests/lists/cases.toml`.
