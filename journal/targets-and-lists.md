# Targets, lists and exports

## One parser for four interfaces

The CLI, the page, Python and Beacon all take typed targets, and three of them read list files and write exports.
Implementing that in Rust, JavaScript and Python would be three parsers that disagree. Instead the request has a
free-text `target`, `POST /v1/lists` parses a file, and `GET /v1/queries/{id}/export` writes every format. The cost is
one more request for a list or an export. Lists have since [moved into the clients](bugs/input-7-local-list-parsing.md).

## SPDI against VCF spelling

`NC_000017.11:43045711:G:A` (SPDI, 0-based) and `chr17:43045712:G:A` (1-based) differ only in the contig name, and
accessions are also valid contig names. Options:

- Try both positions and keep the one whose REF matches. Both match in about a quarter of cases, and the answer would
  then depend on a guess.
- Always 1-based. That misreads every SPDI from ClinVar or dbSNP.
- Decide by syntax: an accession, an empty allele or a numeric deletion means SPDI. Chosen. A REF mismatch says that the
  spelling was read as SPDI, and the response echoes the normalized target.

A consequence: a table with an accession in its CHROM column must not be joined with colons, or it becomes SPDI and moves
by one base. Rows are joined with hyphens.

## Spreadsheets

- A bad row is passed to the query as text, so it gets its own error and the other rows keep their indexes.
- A column titled `start` is 0-based in BED-derived tables and 1-based in ANNOVAR. It is refused with a message.
- `43.045.712` can only be grouping. `1.000` is 1 or 1000 and stays an error. `4.30457E+07` has lost digits and stays an
  error.
- The CSV reader accepts a quotation that is never closed, and silently takes the rest of the file as one cell. A final
  sentinel row detects that.
- A bad BED line fails the whole list, because a union that silently lacks a region could report a wrong "absent".

## Assemblies without a reference

The first idea was to require GRCh38's exact contig lengths of any file registered as GRCh38. Subsets and test files
declare other lengths (the shared cases do), so with `allow_missing_reference` a file is rejected only if a length
belongs to another known assembly. With a reference, lengths must be equal.

## Beacon

Beacon wants rows for each dataset, and the native API totals rows over sites. Storing a breakdown in every row would
multiply a record list by the number of datasets. A record request instead sets `dataset_limit`, which keeps only the
first rows of each dataset. One more query counts the distinct carriers. Brackets, wildcards,
types and lengths all became one `filter` in the row merge, so Beacon has no matching logic of its own. An incomplete
query with a hit is returned at Boolean granularity, since Beacon has no way to mark a count as a lower bound.
