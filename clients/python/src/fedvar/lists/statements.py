"""The assemblies that a list and its rows state."""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

from fedvar.lists.cells import (
    RowError,
    VariantCell,
    get_cell,
    join_cells,
    list_assemblies,
    parse_number,
    parse_variant_cell,
)
from fedvar.lists.layout import Layout, select_cells
from fedvar.lists.rules import (
    ACCESSIONS,
    ASSEMBLIES,
    CONTIG_HEADERS,
    capture_group,
    create_error,
    is_match,
    list_matching_keys,
    remove_matches,
)
from fedvar.lists.text import Row

# Among adjacent notes, only those of the highest priority count.
COMMENT_PRIORITY, DECLARATION_PRIORITY, COORDINATE_PRIORITY = range(3)
# The notations of one indel differ in their position.
MAX_POSITION_OFFSET = 100
# HGVS and VCF write an indel at opposite ends of its repeat.
MAX_REPEAT_OFFSET = 1000


class RowAssemblies(NamedTuple):
    # From the variant's cell or an assembly column. They replace the list's.
    declared: tuple[str, ...] = ()
    # From other cells that hold only an assembly. They must agree with the list's.
    named: tuple[str, ...] = ()
    # From free text. They count if nothing else states an assembly.
    mentioned: tuple[str, ...] = ()


def scan_cells(cells: Iterable[str]) -> RowAssemblies:
    named, mentioned = [], []
    for cell in cells:
        is_distinct = is_match("distinct_assembly", cell)
        # `B37` can be a sample.
        if is_match("assembly_cell", cell) and (is_distinct or cell == cell.lower()):
            named += list_assemblies(cell)
        elif is_distinct:
            mentioned += list_assemblies(cell)
    return RowAssemblies((), tuple(named), tuple(mentioned))


def is_feature_name(name: str) -> bool:
    """Returns whether `name`, the fourth field of a BED line, shows that its column does not hold assemblies."""
    return not is_match("missing_value", name) and not is_match("assembly_cell", name)


def scan_bed_cells(cells: list[str], start: int, end: int, has_feature_names: bool) -> RowAssemblies:
    """`cells` follow the 1-based region. Skips a feature name such as `hs1`, and a locus outside the region."""

    def is_statement(index: int, cell: str) -> bool:
        if index == 0 and has_feature_names and is_match("bed_numbered_name", cell):
            return False
        position = parse_position(cell) if ":" in cell else None
        return position is None or start - MAX_POSITION_OFFSET <= position <= end + MAX_POSITION_OFFSET

    return scan_cells(cell for index, cell in enumerate(cells) if is_statement(index, cell))


def list_assembly_cells(layout: Layout, cells: list[str]) -> list[str]:
    genome_cells = [cell for cell in layout.list_values(cells, "genome") if is_match("assembly_value", cell)]
    return layout.list_values(cells, "assembly") + genome_cells


def find_row_assemblies(layout: Layout, cells: list[str], variant: VariantCell, query_assembly: str) -> RowAssemblies:
    declared = list(variant.assemblies)
    for cell in list_assembly_cells(layout, cells):
        names = list_assemblies(f"build {cell}")
        if not names and not is_match("species_name", cell) and cell.lower() != query_assembly.lower():
            raise RowError("(unknown assembly)")
        declared += names
    if declared:
        return RowAssemblies((*declared, *list_assemblies(layout.used_titles)))
    own_position = parse_position(variant.text)
    # The position of an SNV differs only with the coordinate base.
    max_offset = 1 if is_match("single_base_variant", variant.text) else MAX_POSITION_OFFSET
    other_cells, implied, title_names = [], [], []
    exact_names: set[str] = set()
    for index, cell in enumerate(cells):
        if index in layout.columns or get_cell(layout.roles, index) == "alias":
            continue
        title = get_cell(layout.titles.cells, index)
        if is_match("person_identifier", cell) and is_match("person_title", title):
            continue
        if own_position is not None and (position := parse_position(cell)) is not None:
            # The assembly of another position, such as a lifted one, is not that of the variant.
            if abs(position - own_position) > max_offset and not variant.text.endswith(f"={position}"):
                continue
            # GRCh37 and GRCh38 have the same mitochondrial sequence, unlike hg19.
            if not (is_match("grch_name", title) and is_match("mitochondrial_variant", variant.text)):
                title_names += list_assemblies(title)
            if position == own_position:
                exact_names.update(list_assemblies(title))
        implied += list_matching_keys(ACCESSIONS, cell.split(":")[0])
        other_cells.append(cell)
    # A position that is equal on several assemblies does not select one.
    if len(exact_names) < 2 or not exact_names.issuperset(list_assemblies(query_assembly)):
        implied += [name for name in title_names if name in exact_names or not exact_names]
    assemblies = scan_cells(other_cells)
    has_position = variant.get_notation() not in ("change", "identifier")
    return assemblies._replace(mentioned=(*assemblies.mentioned, *implied) if has_position else ())


def is_lifted(layout: Layout, variant: VariantCell, other: VariantCell, index: int, expected: list[str]) -> bool:
    """Returns whether `other`, in column `index`, states another assembly than that of `variant`."""

    def list_names(cell: VariantCell, title: str) -> set[str]:
        return {*cell.assemblies, *list_matching_keys(ACCESSIONS, cell.text), *list_assemblies(title)}

    other_names = list_names(other, get_cell(layout.titles.cells, index))
    return bool(other_names) and other_names != (list_names(variant, layout.used_titles) or set(expected))


def has_other_contig(variant: VariantCell, other: VariantCell) -> bool:
    """X, Y and MT count as one contig, because they have many names and share the pseudoautosomal regions."""
    if any(is_match("foreign_accession", cell.text) for cell in (variant, other)):
        return False
    return capture_group("autosome_number", variant.text) != capture_group("autosome_number", other.text)


def compute_substitution_class(variant: VariantCell) -> int | None:
    """Returns a number that is equal for an SNV, for its exchanged alleles and for those of the other strand."""
    bases = (capture_group("substitution_bases", variant.text) or "").upper()
    return "ACGT".index(bases[0]) ^ "ACGT".index(bases[-1]) if bases else None


def is_other_marker(variants: list[VariantCell], other: VariantCell) -> bool:
    """Returns whether the marker name `other` is none of `variants` on any assembly or strand."""
    first, other_class = variants[0], compute_substitution_class(other)
    if None in (parse_position(first.text), parse_position(other.text)) or is_match("structural_allele", first.text):
        return False
    classes = [compute_substitution_class(variant) for variant in variants]
    return has_other_contig(first, other) or (None not in (other_class, *classes) and other_class not in classes)


def has_other_position(
    layout: Layout, variants: list[VariantCell], other: VariantCell, index: int, expected: list[str]
) -> bool:
    """Returns whether `other`, in column `index`, has other genomic coordinates than `variants` on their assembly."""

    def find_base(variant: VariantCell) -> str:
        return (capture_group("single_base_variant", variant.text) or "").upper()

    first = variants[0]
    position, other_position = parse_position(first.text), parse_position(other.text)
    if position is None or other_position is None or is_match("structural_allele", first.text):
        return False
    if is_lifted(layout, first, other, index, expected):
        return False
    if has_other_contig(first, other):
        return True
    offset = abs(position + (first.spelling == "spdi") - other_position - (other.spelling == "spdi"))
    bases, base = list(map(find_base, variants)), find_base(other)
    return offset > 0 or base not in bases if base and all(bases) else offset > MAX_REPEAT_OFFSET + len(first.text)


def is_other_variant_comment(text: str, previous_variant: str) -> bool:
    """Returns whether the comment `text` is only a variant, at another position than `previous_variant`."""
    if not (variant := parse_variant_cell(capture_group("variant_comment", text) or "")):
        return False
    position, previous_position = parse_position(variant.text), parse_position(previous_variant)
    if position is None or previous_position is None:
        return False
    return abs(position - previous_position) > MAX_POSITION_OFFSET


def parse_position(cell: str) -> int | None:
    """Returns the number that `cell` is, or the position of the locus or the variant with which it starts."""
    if ":" in cell or is_match("mention", cell):
        cell = capture_group("locus_position", remove_matches("assembly_statement", cell)) or ""
    return parse_number(cell)


class Statements:
    """Collects what the notes of a list state. `assembly` is that of the query, if it is known."""

    def __init__(self, assembly: str | None) -> None:
        self.expected = list_assemblies(assembly or "")
        # The list names GRCh37 only as hg19, whose chrM has other positions.
        self.is_hg19 = False
        self._list_names: set[str] = set()
        self._row_names: set[str] = set()
        self._block_names: set[str] = set()
        self._block_priority = COMMENT_PRIORITY

    def detect_hg19(self, lines: list[str]) -> None:
        if any(is_match("hg19_name", line) for line in lines):
            self.is_hg19 = not any(is_match("cambridge_assembly_name", line) for line in lines)

    def add_note(self, text: str) -> None:
        self._add_names(COORDINATE_PRIORITY, list_matching_keys(CONTIG_HEADERS, text))
        self._add_names(DECLARATION_PRIORITY, list_assemblies(capture_group("bed_database", text) or ""))
        # The last name of a path is the file's own.
        parts = [text] if " " in text else text.split("/")
        names = next(filter(None, map(list_assemblies, reversed(parts))), list_matching_keys(ACCESSIONS, text))
        self._add_names(DECLARATION_PRIORITY if is_match("assembly_declaration", text) else COMMENT_PRIORITY, names)

    def add_titles(self, layout: Layout, titles: list[str]) -> str:
        """Returns the text about the variants: their titles, and cells that are not the title of other data."""
        used_titles = join_cells(select_cells(titles, layout.columns))
        self._add_names(COORDINATE_PRIORITY, list_assemblies(used_titles))
        is_heading = not layout.has_known_titles or is_match("assembly_sentence", join_cells(titles))
        note = join_cells(
            [
                title
                for index, title in enumerate(titles)
                if is_heading or index >= layout.max_width or get_cell(layout.roles, index) in ("assembly", "genome")
            ]
        )
        self.add_note(note)
        return f"{used_titles} {note}"

    def _add_names(self, priority: int, names: list[str]) -> None:
        if names and priority > self._block_priority:
            self._block_priority, self._block_names = priority, set()
        if priority == self._block_priority:
            self._block_names.update(names)

    def add_row(self, assemblies: RowAssemblies) -> None:
        """Ends the block of adjacent notes. `assemblies` also apply to rows that state none, as merged cells do."""
        self._row_names.update(assemblies.declared, assemblies.named)
        self._list_names |= self._block_names
        self._block_priority, self._block_names = COMMENT_PRIORITY, set()

    def add_invalid_row(self, layout: Layout, row: Row, heading: str) -> None:
        """The assembly cell, and the `heading` of a row that fills most titled cells, apply to rows that state none."""
        used_text, first_cell = join_cells(select_cells(row.cells, layout.columns)), next(filter(None, row.cells), "")
        is_data = (
            layout.title_count > 1
            and layout.delimiter != " "
            and row.number > layout.titles.number
            and 2 * sum(map(bool, row.cells)) > layout.title_count
            and not is_match("comment", heading)
            and not is_match("assembly_sentence", heading)
            and not list_assemblies(used_text)
            and (not list_assemblies(first_cell) or is_match("variant_data", used_text))
        )
        if is_data:
            self._row_names.update(list_assemblies(heading))
        else:
            self.add_note(heading)
        footers = [cell for cell in row.cells if is_match("assembly_footer", cell)]
        for cell in list_assembly_cells(layout, row.cells) + footers:
            self._row_names.update(list_assemblies(f"build {cell}"))

    def build_suffix(self, entry: str, assemblies: RowAssemblies) -> str | None:
        """Returns the text to append to `entry`, or `None` for several assemblies. Call it after all rows."""
        names = set(assemblies.declared)
        if not names:
            names = {*self._check_list_names(), *assemblies.named} or set(assemblies.mentioned) or self._row_names
        if len(names) > 1:
            return None
        if self.is_hg19 and names == {"GRCh37"} and is_match("hg19_mitochondrial_variant", entry):
            return " (hg19)"
        return "".join(f" ({name})" for name in names if name not in self.expected)

    def _check_list_names(self) -> list[str]:
        names = [name for name in ASSEMBLIES if name in self._list_names or name in self._block_names]
        if len(names) > 1:
            raise create_error("ambiguous_assembly", *names)
        if names and self.expected and names[0] not in self.expected:
            raise create_error("other_assembly", names[0], self.expected[0])
        return names
