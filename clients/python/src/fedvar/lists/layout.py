"""Finds the delimiter, the title row and the columns of a variant list."""

from __future__ import annotations

import contextlib
import itertools

from fedvar.errors import ApiError
from fedvar.lists.cells import (
    classify_title,
    compute_width,
    get_cell,
    has_base_unit,
    join_cells,
    list_assemblies,
    parse_number,
    parse_variant_cell,
)
from fedvar.lists.rules import (
    MITOCHONDRIAL_HEADERS,
    PATTERNS,
    create_error,
    is_match,
    list_matching_keys,
    remove_matches,
)
from fedvar.lists.text import Row, read_rows

# The rows, and the columns of each, that are examined.
SAMPLE_SIZE = 200
DELIMITERS = "\t,;| "
COORDINATE_ROLES = ("contig", "position", "reference", "alternate")
# Of several columns, the one that states the most variants most directly is used.
DIRECTNESS = {"identifier": 4, "change": 5, "gene": 6, "transcript": 7, "spdi": 8, "fields": 8, "genomic": 8}
NO_TITLES = Row(0, [])

# The index of a column of variants, or those of the contig, the position, REF and ALT.
Columns = list[int]


class Layout:
    def __init__(self, delimiter: str, columns: Columns, titles: Row, sample: list[Row]) -> None:
        self.delimiter = delimiter
        self.columns = columns
        self.titles = titles
        self.roles = [classify_title(title) for title in titles.cells]
        self.title_count = compute_width(titles.cells)
        self.has_known_titles = self.title_count > 1 and any(self.roles)
        self.used_titles = join_cells(select_cells(titles.cells, columns))
        rows = [row.cells for row in sample if compute_directness(row.cells, columns)]
        self.column_count = self.title_count
        if len(columns) == 1 or self.title_count <= 1:
            self.column_count = max(self.title_count, min(map(compute_width, rows), default=0))
        self.max_width = max(map(compute_width, rows), default=0)
        self.has_transcripts = any(is_match("transcript_cell", cell) for row in rows for cell in row)
        self.variant_count = sum(compute_width(row) <= self.column_count for row in rows)
        self.noted_transcripts: list[str] = []
        # Texts such as `BRCA2 NM_000059.4`, if each of `noted_transcripts` has a gene.
        self.noted_pairs: list[str] = []
        # A note has both a transcript and a variant, so the transcript can be that of the variant or of the list.
        self.has_ambiguous_transcript = False
        # The rows up to the titles, or else those above the first variant.
        variant_rows = (row.number for row in sample if compute_directness(row.cells, columns))
        self.header_row_count = titles.number or next(variant_rows, 1) - 1
        # The sequence whose length a VCF header states. UCSC hg19's has other positions than the usual one.
        self.mitochondrial_accession = ""
        # The columns whose title has no unit, or bases, and no other assembly than the position.
        self.base_unit_indexes = [index for index, title in enumerate(titles.cells) if has_base_unit(title)]
        # The columns whose title is a usual one of rsIDs.
        self.identifier_indexes = {
            index for index, title in enumerate(titles.cells) if is_match("identifier_title", title)
        }

    def exclude_lifted_columns(self, expected: list[str]) -> None:
        """Keeps an end on another assembly from being used. `expected` is the assembly of the query."""
        if own_names := list_assemblies(self.used_titles) or expected:
            self.base_unit_indexes = [
                index
                for index in self.base_unit_indexes
                if list_assemblies(self.titles.cells[index]) in ([], own_names)
            ]

    def list_values(self, cells: list[str], role: str) -> list[str]:
        """Returns the cells of the other columns with `role`, except for missing values."""
        indexes = [index for index, other in enumerate(self.roles) if other == role and index not in self.columns]
        return [cell for cell in select_cells(cells, indexes) if not is_match("missing_value", cell)]

    def read_noted_transcripts(self, lines: list[str]) -> None:
        """Collects the transcripts of titles, headings and comments, except that of a whole variant in them."""
        note_lines = [
            line
            for index, line in enumerate(lines)
            if index < self.header_row_count
            or is_match("comment", line.lstrip(' "'))
            or not (self.has_transcripts or mentions_variant(line))
        ]
        self.has_ambiguous_transcript = any(map(is_ambiguous_note, note_lines))
        notes = remove_matches("transcript_with_change", "\n".join(note_lines))
        self.noted_transcripts = PATTERNS["transcript_mention"].findall(notes)[:SAMPLE_SIZE]
        pairs = [pair for pair in PATTERNS["gene_with_transcript"].findall(notes)[:SAMPLE_SIZE] if pair == pair.upper()]
        self.noted_pairs = pairs if len(pairs) == len(self.noted_transcripts) else []


def is_ambiguous_note(line: str) -> bool:
    return is_match("transcript_mention", remove_matches("transcript_with_change", line)) and mentions_variant(line)


def mentions_variant(line: str) -> bool:
    text = remove_matches("numbering_origin", line)
    return is_match("mention", text) or is_match("protein", text)


def select_cells(cells: list[str], columns: Columns) -> list[str]:
    return [get_cell(cells, index) for index in columns]


def compute_directness(cells: list[str], columns: Columns) -> int:
    """Returns 0 unless the cells in `columns` are meant as a variant."""
    if len(columns) == 1:
        variant = parse_variant_cell(get_cell(cells, columns[0]))
        return DIRECTNESS[variant.spelling] if variant else 0
    _, position, reference, _ = select_cells(cells, columns)
    return DIRECTNESS["fields"] if is_match("reference", reference) and parse_number(position) is not None else 0


def is_comment(cells: list[str]) -> bool:
    return is_match("comment", join_cells(cells)) and not has_spreadsheet_error(cells)


def has_spreadsheet_error(cells: list[str]) -> bool:
    return any(is_match("spreadsheet_error", cell) and cell == cell.upper() for cell in cells)


def read_sample(lines: list[str], delimiter: str) -> list[Row]:
    """Ends before an invalid row, because `delimiter` can be the wrong one."""

    def is_table_row(row: Row) -> bool:
        text = join_cells(row.cells)
        return not is_match("metadata", text) and (not text.startswith("## ") or is_match("mention", text))

    sample = []
    with contextlib.suppress(ApiError):
        for row in itertools.islice(filter(is_table_row, read_rows(lines, delimiter)), SAMPLE_SIZE):
            sample.append(row)
    return sample


def find_layout(lines: list[str]) -> Layout:
    """Uses the first delimiter that separates known titles, or else the first that gives the most variants."""
    best: Layout | None = None
    has_rows = False
    for delimiter in DELIMITERS:
        sample = read_sample(lines, delimiter)
        has_rows = has_rows or bool(sample)
        for titles in sample:
            # With spaces, the words of a comment would be titles.
            if titles.cells[0] in ("#", "##") and delimiter == " ":
                continue
            if columns := find_coordinate_columns(titles.cells):
                layout = Layout(delimiter, columns, titles, sample)
                header = "\n".join(line for line in lines if line.startswith("##"))
                layout.mitochondrial_accession = get_cell(list_matching_keys(MITOCHONDRIAL_HEADERS, header), 0)
                return layout
        columns = select_columns(sample)
        layout = Layout(delimiter, columns, find_titles(sample, columns), sample)
        if delimiter != " " and layout.variant_count > 0 and layout.has_known_titles:
            best = layout
            break
        if layout.variant_count > (best.variant_count if best else 0):
            best = layout
    # Titles that name other columns contradict the assumed order of coordinates.
    if not best or (len(best.columns) > 1 and best.title_count > 1):
        raise create_error("no_variant_column" if has_rows else "empty")
    if len(best.columns) == 1:
        best.read_noted_transcripts(lines)
    return best


def select_columns(sample: list[Row]) -> Columns:
    def compute_score(columns: Columns) -> int:
        score = sum(compute_directness(row.cells, columns) for row in sample)
        if score == 0:
            return 0
        titles = find_titles(sample, columns).cells
        if len(columns) > 1 and compute_width(titles) > 1:
            return 1
        return score * (3 if classify_title(get_cell(titles, columns[0])) == "alias" else 4)

    column_count = min(max((len(row.cells) for row in sample), default=0), SAMPLE_SIZE)
    return max([*([index] for index in range(column_count)), [0, 1, 2, 3], [0, 1, 3, 4]], key=compute_score)


def find_titles(sample: list[Row], columns: Columns) -> Row:
    """Returns the last of the rows above the first variant that have the most known titles."""
    best, best_score = NO_TITLES, 1
    for row in itertools.takewhile(lambda row: not compute_directness(row.cells, columns), sample):
        text, used_text = join_cells(row.cells), join_cells(select_cells(row.cells, columns))
        known_count = sum(bool(classify_title(cell)) for cell in row.cells)
        # Invalid entries can precede the first valid one. An unknown title has no digit but those of an assembly.
        is_text = not is_match("digit", used_text) or bool(list_assemblies(used_text))
        is_text = is_text and not (used_text and is_match("missing_value", used_text)) and not is_comment(row.cells)
        is_note = is_comment(row.cells) and (not text.startswith("#") or compute_width(row.cells) == 1)
        score = 2 * known_count or int(is_text)
        if score >= best_score and not (is_note or is_match("mention", text) or has_spreadsheet_error(row.cells)):
            best, best_score = row, score
    return best


def find_coordinate_columns(titles: list[str]) -> Columns | None:
    # In an exported list, an entry without a record has no coordinates.
    if is_match("answer_titles", "\t".join(titles)):
        return None
    roles = [classify_title(title) for title in titles]
    missing_roles = [role for role in COORDINATE_ROLES if role not in roles]
    if missing_roles == ["position"] and "start" in roles:
        raise create_error("ambiguous_start", titles[roles.index("start")])
    if missing_roles:
        return None
    for role in COORDINATE_ROLES:
        if roles.count(role) > 1:
            raise create_error("repeated_column", *(title for title in titles if classify_title(title) == role))
    return [roles.index(role) for role in COORDINATE_ROLES]
