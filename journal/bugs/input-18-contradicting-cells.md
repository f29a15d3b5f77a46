# A list's cell or line that contradicts a variant

Finder: a tester of the clients.

| Showed | Cause | Fix |
| --- | --- | --- |
| `HGVSg` held another variant than `CHROM` to `ALT`, and had no entry. | Only cells of one notation were compared. | Any two cells with coordinates on one assembly must be the same SNV, or else lie within 1,000 bases. |
| A `Build` of `old` was ignored. | Only text with a digit was an unknown assembly. | Any text is, except a missing value or the species. |
| `GENE c.` stayed on the main transcript although another line named another one. | The lines were independent. | The query refuses that entry, unless the change is the same variant on the other transcript or contradicts its bases. |

The last check is in the coordinator, because only it knows the main transcript. In the clients it would refuse the ordinary list that mixes
`NM_007294.4(BRCA1):c.` and `BRCA1 c.`. It therefore also applies to a program's `variants`, within one query.

Cost: a list is parsed twice where its entries have a period.

Tests: `other_coordinates_in_another_notation`, `assembly_cell_without_a_digit` and `test_gene_of_a_list_is_refused_beside_a_transcript_on_which_it_differs`.

## An rsID, a change or a nearby indel

Showed: `1 200 AC A` beside `g.100A>G`, or coordinates beside another variant's rsID, were "absent". So is a table on an unstated GRCh37
whose REF happens to fit.

Cause: only the coordinator has the reference, the annotation and the identifiers, and an entry held one notation.

Fix: an entry carries the other notations, as in `17-101-A-G ALSO=rs11`, and the coordinator refuses it if one resolves to another variant.

Rejected: comparing the change of length in the clients, which misses two SNVs and every rsID. Sending the notations as further entries, which changes `combine`.

Not compared, because a difference is also right input: a change with only a gene (the laboratory's transcript need not be the main one), another allele
at the site of an rsID (annotators assign rsIDs by position), a row with several ALTs, and columns such as `ID` or `Lead SNP`. Without the query's assembly,
as in Python's `read_variants` without `assembly`, a cell that names any assembly counts as lifted.

Cost: such entries are longer, also in `input` and the audit log, and each notation is resolved. A coordinator of 0.2 gives them an error.

Tests: `identifier_beside_coordinates` and the next three cases, and `test_other_notations_are_compared_without_a_reference`.
