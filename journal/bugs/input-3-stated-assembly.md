# Lists that state GRCh37 were answered on GRCh38

The tester of the clients showed it for VEP's output, a `Genome version` column, `POS (build 37)`, Python's rows after the
200,000th and an accession on `T2T-CHM13`. The tester of open leads showed it for concatenated lists.

**Cause.** Only the first statement counted, and only in a few places and spellings. Python uploaded later parts without their
titles. Accessions were checked only if the assembly's ID was exactly an alias.

**Fix.** Every comment, heading, title row and cell is searched, and the assembly is decided after the last row. Among adjacent
notes, contig lengths and the position's title come first, then a declaration such as `##reference=`, then other text, so "lifted
from hg19" above `POS (hg38)` is no conflict. Separate blocks must agree. Python parses the whole file itself. An accession is checked
against any assembly that the ID names.

**Wrong guesses.** A row's assembly first applied to all rows without one, as merged cells need; one pasted `(GRCh37/hg19)` then
failed a whole list, so a variant's own cell is exempt. `# build: b37` was taken for the title of an assembly column, which an existing test caught.
A note in the title row, such as `All on hg19`, first counted only to the right of the data; reordering the columns showed that.

**Cost.** A list whose only mention of an assembly is incidental is refused on another one.

**Tests.** The group "Assemblies". The cases are in `tests/lists/cases.toml`, which `shared_cases_give_the_expected_entries` and `tests/lists/test_lists.py` run. Its new forms, and `test_titles_apply_to_every_row_of_a_long_list`, failed on 0.2. `accession_resolves_only_in_its_own_assembly` covers the IDs.

## Found by the tester of this fix

| Showed | Cause | Fix |
| --- | --- | --- |
| `# GRCh37, e.g. 17-41245466-G-A` no longer refused a list, which 0.2 did. | A row that mentions a variant was only an invalid entry. | It is also a note if it is a comment, or precedes the titles or the first valid row. |
| `hg37`, a column `GRCh`, `NC_000017.10` and `End (hg19)` were answered on GRCh38. | Unknown spellings, and only the variant's own titles counted. | New spellings. An accession, and the title of a cell near the row's position, count as free text. |
| `Variant (hg38)` beside `Variant (hg19)` was refused. | Titles were compared by their letters. | Their assemblies are compared too. |
| A frequency under `Genome` was an unknown assembly, and `chr17:999 (hg19)` failed its row. | Both were taken for the row's assembly. | `Genome` counts only with an assembly's name, and a cell with another position does not count. |

**Cost.** A comment with a GRCh37 accession also refuses a list of `c.` changes on GRCh38, as `# hg19` does. A BED name such as `hs1` or
`hg19:chr17:900-1000` still states an assembly.

**Tests.** From `assembly_comment_with_an_example` to `lifted_position`. All but `genome_column_with_an_assembly` failed without the change.

## Found by the tester of the second fix

| Showed | Cause | Fix |
| --- | --- | --- |
| Errors for a mitochondrial row beside `GRCh37 location`, and for a position that is equal under a GRCh37 and a GRCh38 title. | The title of any nearby position counted. | Titles count in neither case. `hg19` still does, since its chrM differs. |
| `# was 17-999-C-T in hg19` between rows refused the file. | Every comment described the list. | A comment that is only a variant, over 100 bases from the preceding valid row, describes only itself. |
| The patients `HG37` and `HG36` were assemblies. | The new spellings applied to every cell. | They do not apply under a title such as `Patient` or `Sample ID`. |

**Options.** Ignoring every later comment with a variant would lose `# hg19 from here, e.g. 17-999-C-T`.

**Cost.** A nuclear row within 100 bases of its `GRCh37 location` stays an error unless a GRCh38 column shows both positions to be equal.
It looks the same as a row on GRCh37, for which an answer could be a wrong "absent". The title `Variant (GRCh38)` resolves it.

**Tests.** From `position_equal_on_both_assemblies` to `patient_named_like_an_assembly`. The four that expect entries failed with the earlier Python parser.
