"""Parses list files on this machine, so that only their variants are sent.

The modules mirror `crates/fedvar-tables/src/list` and `web/src/lists`. `tests/lists` holds the cases of all three.
"""

from __future__ import annotations

from collections.abc import Iterable

from fedvar.lists.cells import RowError, classify_title, compute_width, get_cell, join_cells
from fedvar.lists.columns import build_variants
from fedvar.lists.ends import has_half_open_end
from fedvar.lists.layout import Layout, compute_directness, find_layout, has_spreadsheet_error, is_comment, select_cells
from fedvar.lists.other_spellings import format_other_spellings
from fedvar.lists.rules import capture_group, create_error, is_match, remove_matches
from fedvar.lists.statements import (
    RowAssemblies,
    Statements,
    find_row_assemblies,
    is_other_variant_comment,
    parse_position,
)
from fedvar.lists.text import Row, read_rows, reduce_lines
from fedvar.lists.transcripts import ANY_GENE, find_fallback_gene, list_invalid_row_genes, list_transcript_genes


class VariantList(list[str]):
    """The variants of a file. `row_numbers` has the rows of each one, as a spreadsheet counts."""

    def __init__(self) -> None:
        super().__init__()
        self.row_numbers: dict[str, list[int]] = {}

    def list_row_numbers(self) -> list[int]:
        """Returns the row of each entry, also after the list was edited. An added entry has 0."""
        rows = {text: iter(self.row_numbers.get(text, [])) for text in self}
        return [next(rows[text], 0) for text in self]


def parse_variants(file_lines: Iterable[str], assembly: str | None) -> VariantList:
    """Returns one entry for each ALT allele of each row. That of an invalid row has only its number and the cause."""
    lines = list(reduce_lines(file_lines))
    layout = find_layout(lines)
    statements = Statements(assembly)
    statements.detect_hg19(lines)
    layout.exclude_lifted_columns(statements.expected)
    entries: list[tuple[str, int, RowAssemblies | None]] = []
    zero_based_row, has_positions, previous_variant = 0, False, ""
    transcript_genes: set[str] = set()
    for row in read_rows(lines, layout.delimiter):
        text = join_cells(row.cells)
        kind = classify_row(layout, row, text)
        if kind == "note" and is_match("field_definition", text):
            continue
        if kind == "titles":
            text = statements.add_titles(layout, row.cells)
        elif kind == "note":
            statements.add_note(text)
        else:
            try:
                variants = build_variants(layout, row, statements.expected)
                if not variants:
                    continue
                assemblies = find_row_assemblies(layout, row.cells, variants[0], assembly or "")
                statements.add_row(RowAssemblies() if variants[0].assemblies else assemblies)
                spellings = format_other_spellings(layout, row.cells, variants, statements.expected)
                entries += [(variant.text + spellings, row.number, assemblies) for variant in variants]
                has_positions = has_positions or variants[0].spelling == "fields"
                previous_variant = variants[0].text
                if compute_width(row.cells) > 1:
                    transcript_genes.update(list_transcript_genes(layout, row.cells, variants[0].text))
            except RowError as error:
                entries.append((str(error), row.number, None))
                transcript_genes.update(list_invalid_row_genes(layout, row.cells))
                if not is_other_variant_comment(text, previous_variant):
                    statements.add_invalid_row(layout, row, find_heading(layout, row, text, bool(previous_variant)))
        if not zero_based_row and (has_zero_based_text(layout, row, text) or has_half_open_end(layout, row.cells)):
            zero_based_row = row.number
    is_one_based = is_match("one_based", layout.used_titles) and not is_match("zero_based", layout.used_titles)
    if zero_based_row and has_positions and not is_one_based:
        raise create_error("zero_based", zero_based_row)
    variant_list = VariantList()
    for text, number, row_assemblies in entries:
        suffix = None if row_assemblies is None else statements.build_suffix(text, row_assemblies)
        cause = text if row_assemblies is None else "(several assemblies)"
        if transcript_genes and (gene := find_fallback_gene(text)) and transcript_genes & {gene, ANY_GENE}:
            suffix, cause = None, "(invalid transcript)"
        entry = f"row {number} {cause}" if suffix is None else text + suffix
        variant_list.append(entry)
        variant_list.row_numbers.setdefault(entry, []).append(number)
    if not variant_list:
        raise create_error("empty")
    return variant_list


def find_heading(layout: Layout, row: Row, text: str, has_valid_row: bool) -> str:
    """Returns the text of an invalid row that can be a comment, a heading, or the unknown titles of a table."""
    has_variant = compute_directness(row.cells, layout.columns) > 0
    if row.number < layout.titles.number or is_comment(row.cells):
        return text
    is_sentence, used_text = is_match("assembly_sentence", text), join_cells(select_cells(row.cells, layout.columns))
    # An assembly can be that of a variant with which the cell starts, or of coordinates that precede it.
    prefixes = [capture_group("leading_words", used_text) or "", remove_matches("unlocated_text", text)]
    is_own_statement = any(is_match("mention", prefix) for prefix in prefixes)
    if (has_variant and is_match("mention", text)) or (has_valid_row and not is_sentence and is_own_statement):
        return ""
    if has_variant:
        return used_text
    if is_sentence or layout.delimiter == " " or sum(map(bool, row.cells)) <= 2:
        return text
    return join_cells([cell for index, cell in enumerate(row.cells) if is_note_cell(layout, index, cell)])


def is_note_cell(layout: Layout, index: int, cell: str) -> bool:
    """A footer starts at the left. The titled cells after the variant are a row's own data."""
    # ClinVar names a copy number variant by its own assembly and cytoband.
    if is_match("cytoband_name", cell):
        return False
    if index in layout.columns:
        return True
    if max(layout.columns) < index < layout.column_count or get_cell(layout.roles, index) in ("assembly", "genome"):
        return False
    return (
        is_match("distinct_assembly", cell) and not is_match("person_identifier", cell) and parse_position(cell) is None
    )


def has_zero_based_text(layout: Layout, row: Row, text: str) -> bool:
    """Ignores a program's options, and words such as "half open" within a variant's free text."""
    if not is_match("zero_based", text) or is_match("command_line", text):
        return False
    has_variant = compute_directness(row.cells, layout.columns) > 0
    return not has_variant or any(is_match("zero_based_cell", cell) for cell in row.cells)


def classify_row(layout: Layout, row: Row, text: str) -> str:
    """Returns "titles", "note" or "entry". A row with a variant or a spreadsheet error is an entry."""
    if row.cells == layout.titles.cells:
        return "titles"
    is_in_table = row.number > layout.titles.number
    has_variant = compute_directness(row.cells, layout.columns) > 0
    if is_match("metadata", text):
        return "entry" if has_variant and is_in_table and layout.delimiter != " " else "note"
    if has_variant or is_match("mention", text) or has_spreadsheet_error(row.cells):
        return "entry"
    if not is_in_table:
        return "note"
    if is_title_row(layout, row):
        return "titles"
    is_full_row = layout.delimiter != " " and len(row.cells) == len(layout.roles) and 0 not in layout.columns
    return (
        "note"
        if is_comment(row.cells) and not (is_full_row and all(select_cells(row.cells, layout.columns)))
        else "entry"
    )


def is_title_row(layout: Layout, row: Row) -> bool:
    """Refuses the titles of a further table unless its columns have the same roles."""
    roles = [classify_title(cell) for cell in row.cells]
    has_coordinates = all(role in roles for role in ("contig", "reference", "alternate"))
    has_variants = "variant" in roles and (get_cell(roles, layout.columns[0]) == "variant" or sum(map(bool, roles)) > 1)
    if not has_coordinates and (not has_variants or is_comment(row.cells)):
        return False
    if layout.delimiter == " " and row.cells[0] in ("#", "##"):
        roles = roles[1:]
    if list_defining_roles(roles) != list_defining_roles(layout.roles):
        raise create_error("changed_titles", row.number)
    return True


def list_defining_roles(roles: list[str]) -> list[tuple[int, str]]:
    return [(index, role) for index, role in enumerate(roles) if role not in ("", "variant", "alias")]
