"""The transcript or the gene of a row's `c.` or `n.` change."""

from __future__ import annotations

from fedvar.lists.cells import RowError, VariantCell, compute_width, get_cell, join_cells, parse_variant_cell
from fedvar.lists.layout import Layout, compute_directness
from fedvar.lists.rules import PATTERNS, capture_group, is_match, remove_matches

# Stands for the gene of a transcript whose row names none.
ANY_GENE = "*"


def add_transcript(layout: Layout, cells: list[str], variant: VariantCell) -> str:
    """Returns a `c.` or `n.` variant on the transcript that its row states, or else on its gene."""
    stated = [find_cell_transcript(cell) for cell in list_transcript_cells(layout, cells, variant)]
    if variant.spelling == "transcript":
        own: str = PATTERNS["transcript"].findall(variant.text)[0]
        # RefSeq and Ensembl name one transcript differently.
        transcript = select_transcript([own, *(name for name in stated if name[:2].upper() == own[:2].upper())])
        # A word before the transcript can be a gene or a person.
        return (capture_group("word_before_transcript", variant.text) or variant.text).replace(own, transcript, 1)
    if "" in stated:
        raise RowError("(invalid transcript)")
    if len(title_names := PATTERNS["transcript_mention"].findall(layout.used_titles)) == 1:
        stated += title_names
    other_cells = [cell for index, cell in enumerate(cells) if get_cell(layout.roles, index) != "alias"]
    stated = stated or [name for cell in other_cells if (name := find_cell_transcript(cell))]
    is_required = layout.has_ambiguous_transcript or (variant.spelling == "change" and layout.has_transcripts)
    if not stated and (is_required or any(is_match("transcript_mention", cell) for cell in other_cells)):
        raise RowError("(invalid transcript)")
    change = capture_group("change", variant.text) or ""
    genes = list_genes(layout, cells, variant.text.removesuffix(change).rstrip(" :(),;"))
    stated = stated or list_paired_transcripts(layout, genes) or layout.noted_transcripts
    if stated:
        has_symbol = len(genes) == 1 and not is_match("gene_identifier", genes[0])
        return select_transcript(stated) + (f"({genes[0]})" if has_symbol else "") + f":{change}"
    if len(genes) != 1:
        raise RowError("(invalid transcript)")
    return variant.text if variant.spelling == "gene" else f"{genes[0]}:{change}"


def format_gene_change(layout: Layout, cells: list[str], other: VariantCell) -> str:
    """Returns `other` as `add_transcript` does, but without a word before the change that can be a person's name."""
    word = capture_group("leading_gene", other.text) or ""
    genes = [gene.upper() for gene in list_genes(layout, cells, "")]
    is_symbol = not genes and word.replace("orf", "ORF") == word.upper()
    if other.spelling != "gene" or is_symbol or word.upper() in genes:
        return add_transcript(layout, cells, other)
    change = parse_variant_cell(capture_group("change", other.text) or "")
    return add_transcript(layout, cells, change) if change else ""


def list_transcript_cells(layout: Layout, cells: list[str], variant: VariantCell) -> list[str]:
    """In a MAF file, a change without a transcript is on that of `Transcript_ID`, and `RefSeq` has cross-references."""

    def find_cell(pattern_name: str) -> str:
        columns = zip(layout.titles.cells, cells, strict=False)
        return next((cell for title, cell in columns if is_match(pattern_name, title)), "")

    values = layout.list_values(cells, "transcript")
    is_ambiguous = len(values) > 1 and variant.spelling != "transcript"
    if not is_ambiguous or not is_match("ensembl_transcript", find_cell("maf_transcript_title")):
        return values
    return [cell for cell in values if cell != find_cell("maf_refseq_title") or is_match("ensembl_transcript", cell)]


def format_stated_change(layout: Layout, cells: list[str], other: VariantCell, index: int) -> str:
    """Returns `other` on the one transcript of its cell, or else of its title and the transcript columns, or ""."""
    names = PATTERNS["transcript"].findall(other.text)[:1] or [
        *PATTERNS["transcript_mention"].findall(get_cell(layout.titles.cells, index)),
        *map(find_cell_transcript, list_transcript_cells(layout, cells, other)),
    ]
    change = capture_group("change", other.text)
    try:
        return f"{select_transcript(names)}:{change}" if names and change else ""
    except RowError:
        return ""


def list_paired_transcripts(layout: Layout, genes: list[str]) -> list[str]:
    """Returns the transcripts that the notes give to the only one of `genes`."""
    pairs = (pair for pair in layout.noted_pairs if [capture_group("leading_gene", pair)] == genes)
    return [name for pair in pairs for name in PATTERNS["transcript"].findall(pair)]


def list_transcript_genes(layout: Layout, cells: list[str], entry: str) -> list[str]:
    """Returns the row's genes in upper case, if its `entry` has a transcript."""
    if not is_match("transcript", entry):
        return []
    genes = [
        capture_group("gene_before_change", entry),
        capture_group("leading_gene", get_cell(cells, layout.columns[0])),
        *list_genes(layout, cells, "")[:1],
    ]
    return [gene.upper() for gene in genes if gene and not is_match("transcript", gene)] or [ANY_GENE]


def list_invalid_row_genes(layout: Layout, cells: list[str]) -> list[str]:
    """Returns the genes in upper case for which an invalid row can state the transcript of other rows."""
    if compute_width(cells) == 1:
        if is_match("transcript_mention", remove_matches("transcript_with_position", cells[0])):
            return [ANY_GENE]
        return [] if is_match("comment", cells[0]) else list_transcript_genes(layout, cells, cells[0])
    has_variant = compute_directness(cells, layout.columns) > 0
    for index, cell in enumerate(cells):
        if is_match("transcript_mention", cell) and (
            not has_variant or get_cell(layout.roles, index) == "transcript" or find_cell_transcript(cell)
        ):
            return [gene.upper() for gene in list_genes(layout, cells, "")] or [ANY_GENE]
    return []


def find_fallback_gene(entry: str) -> str | None:
    """Returns the gene in upper case, if the query would resolve `entry` on that gene's main transcript."""
    gene = None if is_match("transcript", entry) else capture_group("gene_before_change", entry)
    return gene and gene.upper()


def find_cell_transcript(cell: str) -> str:
    match = PATTERNS["transcript"].search(cell)
    return match[0] if match and (is_match("transcript_cell", cell) or parse_variant_cell(cell)) else ""


def select_transcript(names: list[str]) -> str:
    """Returns the one transcript of `names`, with its version if any has one."""
    longest = max(names, key=len)
    if not is_match("transcript", longest):
        raise RowError("(invalid transcript)")
    if any(name.upper() not in (longest.upper(), longest.upper().split(".")[0]) for name in names):
        raise RowError("(several transcripts)")
    return longest


def list_genes(layout: Layout, cells: list[str], own_gene: str) -> list[str]:
    """Returns nothing if the cells can have moved, because another column's text would be sent as the gene."""
    if own_gene:
        return [own_gene]
    if layout.title_count <= 1:
        variant = parse_variant_cell(join_cells(cells))
        return cells[:1] if variant and variant.spelling == "gene" and layout.columns == [1] else []
    can_be_shifted = layout.delimiter == " " or len(cells) > len(layout.roles)
    if can_be_shifted and get_cell(layout.roles, layout.columns[0]) != "variant":
        return []
    genes = list(dict.fromkeys(cell for cell in layout.list_values(cells, "gene") if is_match("gene", cell)))
    return [gene for gene in genes if not is_match("gene_identifier", gene)] or genes
