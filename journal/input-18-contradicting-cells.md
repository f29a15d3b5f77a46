# A list's cell or line that contradicts a variant

Finder: a tester of the clients.

| Showed | Cause | Fix |
| --- | --- | --- |
| `HGVSg` held another variant than `CHROM` to `ALT`, and had no entry. | Only cells of one notation were compared. | Any two cells with coordinates on one assembly must be the same SNV, or else lie within 1,000 bases. |
| A `Build` of `old` was ignored. | Only text with a digit was an unknown assembly. | Any text is, except a missing value or the species. |
| `GENE c.` stayed on the main transcript although another line named another one. | The lines were independent. | The query refuses that entry, unless the change is the same variant on the other transcript or contradicts its bases. |

The last check is in the coordinator, because only it knows the main transcript. In the clients it would refuse the ordinary list that mixes
`NM_007294.4(BRCA1):c.` and `BRCA1 c.`. It therefore also applies to a program's `variants`, within one query.

Open: an rsID, a `c.` change or a nearby indel is not compared with the row's coordinates. That needs the reference, the annotation and the
identifiers, and so a request that holds two spellings of one entry. Without the query's assembly, as in Python's `read_variants` without
`assembly`, a cell that names any assembly counts as lifted.

Cost: a list is parsed twice where its entries have a period.

Tests: `other_coordinates_in_another_notation`, `assembly_cell_without_a_digit` and `test_gene_of_a_list_is_refused_beside_a_transcript_on_which_it_differs`.
