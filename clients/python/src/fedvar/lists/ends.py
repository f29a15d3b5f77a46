"""The end of a row's variant."""

from __future__ import annotations

from fedvar.lists.cells import RowError, get_cell, join_cells, parse_number
from fedvar.lists.layout import Layout, select_cells
from fedvar.lists.rules import capture_group, is_match


def has_span(text: str) -> bool:
    """Returns whether `text` ends with a symbolic allele that its end helps to identify."""
    return text.endswith(">") and not is_match("spanless_allele", text) and not is_match("placeholder_allele", text)


def parse_end_cells(layout: Layout, cells: list[str]) -> list[int]:
    """Returns the numbers in the end columns, or that in the third of five untitled ones."""
    is_untitled = layout.title_count <= 1 and layout.columns == [0, 1, 3, 4]
    ends = map(parse_number, cells[2:3] if is_untitled else list_base_cells(layout, cells, "end"))
    return [end for end in ends if end is not None]


def list_base_cells(layout: Layout, cells: list[str], role: str) -> list[str]:
    return [get_cell(cells, index) for index in layout.base_unit_indexes if layout.roles[index] == role]


def find_vcf_length(layout: Layout, cells: list[str]) -> str:
    """Returns the cell of the column titled `SVLEN`, or ""."""
    for index in layout.base_unit_indexes:
        if layout.roles[index] == "length" and is_match("vcf_length_title", layout.titles.cells[index]):
            return get_cell(cells, index)
    return ""


def list_ends(layout: Layout, cells: list[str], position: int, allele_count: int) -> list[int]:
    """Returns the end of each ALT allele, or 0. Refuses a row with two, or without one if a cell can state it."""

    def add_length(text: str) -> int:
        length = parse_number(text.removeprefix("-"))
        return position + length if length else 0

    info_end, info_length = (capture_group(name, join_cells(cells)) or "" for name in ("info_end", "info_length"))
    column_length = find_vcf_length(layout, cells)
    allele_lengths = (info_length or column_length).split(",")
    has_allele_lengths = allele_count > 1 and len(allele_lengths) == allele_count
    other_lengths = [cell for cell in list_base_cells(layout, cells, "length") if cell != column_length]
    sources = [
        [parse_number(info_end) or 0],
        # A comma in SVLEN can separate the lengths of a record before its ALTs were split.
        [0 if "," in info_length else add_length(info_length)],
        parse_end_cells(layout, cells),
        [0 if "," in column_length else add_length(column_length)],
        [add_length(cell) for cell in other_lengths if allele_count == 1 or "," not in cell],
        [parse_number(cell) or 0 for cell in list_base_cells(layout, cells, "second_position")],
    ]
    row_end, *other_ends = next(filter(None, ({end for end in source if end > position} for source in sources)), {0})
    if other_ends:
        raise RowError("(invalid position)")
    ends = [add_length(length) or row_end for length in (allele_lengths if has_allele_lengths else [""] * allele_count)]
    if not any(ends) and any(can_state_end(layout, index, cell, position) for index, cell in enumerate(cells)):
        raise RowError("(invalid position)")
    return ends


def can_state_end(layout: Layout, index: int, cell: str, position: int) -> bool:
    title, number = get_cell(layout.titles.cells, index), parse_number(cell)
    is_other_data = index in layout.columns or is_match("person_title", title)
    if is_other_data or not is_match("digit", cell) or number in (0, position):
        return False
    if role := get_cell(layout.roles, index):
        return role in ("end", "length")
    is_later_position = (number or 0) > position and not is_match("count_title", title)
    has_extent = any(field != f"END={position}" and is_match("extent_value", field) for field in cell.split(";"))
    return is_later_position or is_match("extent_title", title) or has_extent


def add_end(layout: Layout, cells: list[str], text: str) -> str:
    """Appends the row's end to `text`, if that is a symbolic allele without one."""
    position = parse_number(capture_group("symbolic_position", text) or "")
    end = list_ends(layout, cells, position, 1)[0] if position is not None and has_span(text) else 0
    return f"{text} END={end}" if end else text


def has_half_open_end(layout: Layout, cells: list[str]) -> bool:
    """Returns whether the end of spelled alleles shows that the position is 0-based."""
    if len(layout.columns) == 1 or not (ends := parse_end_cells(layout, cells)):
        return False
    _, position, reference, alternate = select_cells(cells, layout.columns)
    # A 1-based table ends an insertion at the next base, and ClinVar shifts the end of a deletion within its repeat.
    length_change = len(alternate.split(",")[0]) - len(reference)
    is_ambiguous = length_change > 0 or (length_change < 0 and is_match("vcf_position_title", layout.used_titles))
    if is_ambiguous and layout.title_count > 1:
        return False
    return "<" not in alternate and parse_number(position) in [end - len(reference) for end in ends]
