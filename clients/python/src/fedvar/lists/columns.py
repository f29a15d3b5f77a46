"""Builds the variants of a row from the cells that define them, and checks that no other cell contradicts them."""

from __future__ import annotations

from fedvar.lists.cells import (
    RowError,
    VariantCell,
    compute_width,
    get_cell,
    list_assemblies,
    parse_number,
    parse_variant_cell,
)
from fedvar.lists.ends import add_end, has_span, list_ends
from fedvar.lists.layout import Layout, compute_directness, select_cells
from fedvar.lists.rules import PATTERNS, capture_group, create_error, is_match, remove_matches
from fedvar.lists.statements import has_other_position, is_other_marker
from fedvar.lists.text import Row, clean_cells
from fedvar.lists.transcripts import add_transcript

# Bounds the text of one row's entries, each of which repeats REF.
MAX_ROW_SIZE = 4 << 20
MAX_ALLELE_COUNT = 10_000


def build_variants(layout: Layout, row: Row, expected: list[str]) -> list[VariantCell]:
    """Returns one variant for each ALT allele. `expected` is the assembly of the query."""
    check_width(layout, row)
    if layout.columns != [0] and compute_width(row.cells) == 1:
        variant = parse_variant_cell(row.cells[0])
        if variant and variant.spelling not in ("change", "gene"):
            return [variant]
    if len(layout.columns) > 1:
        variants = build_coordinate_variants(layout, row)
    elif variant := parse_variant_cell(get_cell(row.cells, layout.columns[0])):
        variants = [variant]
    else:
        raise RowError("(no variant)")
    if not variants:
        return []
    check_other_variants(layout, row, variants, expected)
    first = variants[0]
    if first.spelling == "identifier":
        return [first._replace(text=add_alleles(layout, row.cells, first.text))]
    if first.get_notation() == "change":
        return [first._replace(text=add_transcript(layout, row.cells, first))]
    return [first._replace(text=add_end(layout, row.cells, first.text))] if len(layout.columns) == 1 else variants


def check_width(layout: Layout, row: Row) -> None:
    """Refuses cells that would be lost, such as a second ALT after an unquoted delimiter."""
    next_index = max(layout.columns) + 1
    is_untitled = len(row.cells) > len(layout.roles) or next_index >= layout.title_count
    has_surplus_allele = is_untitled and is_match("surplus_allele", get_cell(row.cells, next_index))
    if has_surplus_allele or compute_width(row.cells) > layout.column_count:
        raise RowError("(surplus cells)")


def build_coordinate_variants(layout: Layout, row: Row) -> list[VariantCell]:
    contig, position_text, reference, alternate = select_cells(row.cells, layout.columns)
    position = parse_number(position_text)
    if not is_match("contig", contig):
        raise RowError("(invalid contig)")
    if position is None:
        raise RowError("(invalid position)")
    if not is_match("reference", reference):
        raise RowError("(invalid REF)")
    if is_match("reference_block", alternate):
        return []
    if layout.mitochondrial_accession and is_match("mitochondrial_contig", contig):
        contig = layout.mitochondrial_accession
    # With colons, an accession would be read as SPDI, which is 0-based.
    prefix = f"{contig.removesuffix('.0')}-{position}-{reference}-"
    alleles = [allele.strip(" ") for allele in alternate.split(",")]
    is_too_large = len(alleles) > MAX_ALLELE_COUNT or len(prefix) * len(alleles) > MAX_ROW_SIZE
    if is_too_large or not all(is_match("alternate", allele) for allele in alleles):
        raise RowError("(invalid ALT)")
    ends = list_ends(layout, row.cells, position, len(alleles)) if any(map(has_span, alleles)) else [0] * len(alleles)
    has_variant = not all(is_match("placeholder_allele", allele) for allele in alleles)
    return [
        VariantCell("fields", prefix + allele + (f" END={end}" if end and has_span(allele) else ""), [])
        for allele, end in zip(alleles, ends, strict=True)
        if not (has_variant and is_match("placeholder_allele", allele))
    ]


def check_other_variants(layout: Layout, row: Row, variants: list[VariantCell], expected: list[str]) -> None:
    """Refuses a second variant. A table's column in another notation is the same, unless its position differs."""
    if row.multiline_text:
        lines = (clean_cells(line.split(layout.delimiter), layout.delimiter) for line in row.multiline_text.split("\n"))
        if sum(compute_directness(cells, layout.columns) > 0 for cells in lines) > 1:
            raise RowError("(several variants)")
    later_cells = row.cells[max(layout.columns) + 1 :] if layout.title_count <= 1 else []
    for position, *alleles in zip(later_cells, later_cells[1:], later_cells[2:], strict=False):
        if all(is_match("plain_bases", allele) for allele in alleles) and parse_number(position) is not None:
            raise RowError("(several variants)")
    # The second position of a structural variant is its other breakpoint.
    has_second_position = any(is_match("digit", cell) for cell in layout.list_values(row.cells, "second_position"))
    if has_second_position and not is_match("structural_allele", variants[0].text):
        raise RowError("(several variants)")
    for index, cell in enumerate(row.cells):
        if index in layout.columns or not is_match("mention", cell):
            continue
        title, role = get_cell(layout.titles.cells, index), get_cell(layout.roles, index)
        is_untitled = not title or layout.title_count <= 1
        if role == "alias" or (is_untitled and index == 2 and layout.columns == [0, 1, 3, 4]):
            continue
        other = parse_variant_cell(cell)
        if len(layout.columns) > 1 and is_match("marker_title", title):
            if other and is_other_marker(variants, other):
                raise RowError("(several variants)")
            continue
        if not other and role == "variant":
            changes = PATTERNS["embedded_change"].findall(cell)
            other = parse_variant_cell(next((change for change in changes if change not in variants[0].text), ""))
        is_table_cell = (
            not is_untitled or len(layout.columns) > 1 or (other is not None and is_column(layout, row, other))
        )
        is_comparable = other is not None and other.get_notation() == variants[0].get_notation()
        is_equal = other is not None and any(variant.build_key() == other.build_key() for variant in variants)
        if is_comparable and is_equal and (not is_untitled or len(layout.columns) > 1):
            continue
        if not is_untitled and build_title_key(title) == build_title_key(layout.used_titles):
            raise create_error("repeated_column", layout.used_titles, title)
        is_second = "second_variant" in (role, get_cell(layout.roles, layout.columns[0]))
        has_same_assembly = is_untitled or list_assemblies(title) in ([], list_assemblies(layout.used_titles))
        if not is_table_cell or is_second or (is_comparable and has_same_assembly):
            raise RowError("(several variants)")
        if other and has_other_position(layout, variants, other, index, expected):
            raise RowError("(several variants)")
        if not other and is_other_legacy_name(layout, variants[0], cell, title):
            raise RowError("(several variants)")


def is_other_legacy_name(layout: Layout, variant: VariantCell, cell: str, title: str) -> bool:
    """Returns whether `cell` is the legacy name of another intronic substitution than `variant`."""
    if not (bases := capture_group("legacy_intronic_name", cell)):
        return False
    own_bases = capture_group("intronic_bases", variant.text) or ""
    key, own_key = (remove_matches("non_letter", text).lower() for text in (bases, own_bases))
    return is_match("parent_titles", f"{layout.used_titles}\t{title}") or (
        variant.get_notation() == "change" and key != own_key and not is_match("alias_title", title)
    )


def is_column(layout: Layout, row: Row, other: VariantCell) -> bool:
    """Returns whether the untitled `other` is a table's cell, and not the next variant of a pasted line."""
    is_table = layout.delimiter != " " and layout.variant_count > 1
    has_other_data = any(cell and not is_match("mention", cell) for cell in row.cells)
    return layout.delimiter == "\t" or (other.spelling == "identifier" and is_table and has_other_data)


def build_title_key(title: str) -> tuple[str, list[str]]:
    return remove_matches("non_letter", title).lower(), list_assemblies(title)


def add_alleles(layout: Layout, cells: list[str], identifier: str) -> str:
    stated = (capture_group("stated_allele", cell) for cell in layout.list_values(cells, "allele"))
    stated_alleles = list(dict.fromkeys(filter(None, stated)))
    # A column titled `Reference` can hold citations.
    references = [cell for cell in layout.list_values(cells, "reference") if is_match("plain_bases", cell)]
    # MAF has both alleles of the genotype, and writes those of an indel without the anchor base.
    if len(stated_alleles) > 1:
        stated_alleles = [allele for allele in stated_alleles if allele not in references]
    allele_cells = (cell for role, cell in zip(layout.roles, cells, strict=False) if role in ("reference", "allele"))
    if any(is_match("empty_allele", cell) for cell in allele_cells):
        # An annotator gives an indel the rsID of any variant at its position.
        is_indel = references or stated_alleles or get_cell(layout.roles, layout.columns[0]) == "alias"
        if is_indel and not layout.list_values(cells, "alternate"):
            raise RowError("(invalid ALT)")
        stated_alleles = []
    alternates = layout.list_values(cells, "alternate") or stated_alleles
    if not alternates:
        return identifier
    alleles = references + alternates
    if len(alternates) > 1 or not all(is_match("plain_bases", allele) for allele in alleles):
        raise RowError("(invalid ALT)")
    return ":".join([identifier, *alleles])
