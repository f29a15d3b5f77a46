"""Reads the variants of a data frame's rows."""

from __future__ import annotations

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from fedvar._native import is_context_column
from fedvar.list_files import parse_list
from fedvar.transport import Transport

MAX_VARIANT_LENGTH = 100_000
# The rows that the list parser gets at a time.
PARSED_ROW_COUNT = 500_000
SAMPLE_ROW_COUNT = 200
NUMERIC_TYPE = re.compile("u?int|float|double|bool", re.IGNORECASE)

# The names that a column of each role can have, in lower case.
DEFAULT_COLUMNS = {
    "contig": ("contig", "chrom", "#chrom", "chr", "chromosome"),
    "position": ("position", "pos"),
    "ref": ("ref", "reference"),
    "alt": ("alt", "alternate"),
}
CONTEXT_ROLES = ("end", "length", "svlen", "assembly")
# Only such rows are sent, because any other can hold a name.
VARIANT_PATTERN = re.compile(
    r"[!-~]+-\d+-[ACGTNRYSWKMBDHV]+-(?!N(?:A|AN)?$|<NON_REF>)"
    r"(?:[ACGTNRYSWKMBDHV.]+|[ACGTN]*(?:<[\w:]+>|[][][!-~]+:\d+[][])[ACGTN]*)",
    re.IGNORECASE | re.ASCII,
)


class FrameVariant(NamedTuple):
    contig: str
    position: int
    text: str
    row_index: int


def find_field_columns(names: Sequence[Any], columns: Mapping[str, str]) -> dict[Any, str]:
    """Returns the columns of the contig, the position, REF and ALT with their roles, in that order."""
    known_roles = [*DEFAULT_COLUMNS, *CONTEXT_ROLES, "info", "ignore"]
    if unknown_roles := sorted(set(columns.values()) - set(known_roles)):
        raise ValueError(f"columns has the roles {unknown_roles}; expected one of {', '.join(known_roles)}")
    if unknown_names := [name for name in columns if name not in names]:
        raise ValueError(f"columns has the names {unknown_names}, which the frame lacks")
    roles = {}
    for role, default_names in DEFAULT_COLUMNS.items():
        candidates = [name for name in columns if columns[name] == role] or [
            name for name in names if name not in columns and str(name).lower() in default_names
        ]
        if len(candidates) != 1:
            raise ValueError(f'{len(candidates)} columns are named like "{role}"; pass columns={{"NAME": "{role}"}}')
        roles[candidates[0]] = role
    return roles


def format_cell(value: object) -> str:
    """pandas stores the integers of a column with an empty cell as floats."""
    if isinstance(value, float):
        return str(int(value)) if value.is_integer() else ""
    return "" if value is None else str(value)


def read_cells(column: Any) -> list[str]:
    return list(map(format_cell, column.to_pylist() if hasattr(column, "to_pylist") else column.to_list()))


def read_distinct_cells(column: Any) -> list[str]:
    """Returns every text of a column, but only its first numbers, which state an assembly only under a title."""
    data_type = column.type if hasattr(column, "to_pylist") else column.dtype
    return list(set(read_cells(column[:SAMPLE_ROW_COUNT] if NUMERIC_TYPE.match(str(data_type)) else column)))


def get_columns(frame: Any) -> dict[Any, Any]:
    """The named levels of a pandas index are columns too."""
    names = getattr(frame, "column_names", None) or list(frame.columns)
    index_names = frame.index.names if hasattr(frame, "index") else []
    levels = [name for name in index_names if name is not None and name not in names]
    return {name: frame[name] for name in names} | {name: frame.index.get_level_values(name) for name in levels}


def apply_context(
    transport: Transport,
    variants: Sequence[FrameVariant],
    cells: Mapping[Any, Sequence[str]],
    roles: Mapping[Any, str],
    assembly: str,
) -> Iterator[FrameVariant]:
    """Yields `variants` with the ends and the assemblies that the list parser finds in the `cells` of each column."""

    def format_row(row: Iterable[object]) -> str:
        return "\t".join(" ".join(str(cell).replace('"', " ").split()) for cell in row) + "\n"

    # The parser finds the title row by the titles that have a role, and a number would name another column.
    titles = [str(name) if str(name)[:1].isalpha() else f"column {name}" for name in cells]
    titles = [format_row([title]).strip() for title in titles]
    given_roles = {title: roles[name] for title, name in zip(titles, cells, strict=True) if name in roles}
    for start in range(0, len(variants), PARSED_ROW_COUNT):
        part = dict(enumerate(variants[start : start + PARSED_ROW_COUNT], 2))
        rows = [titles, *([column[variant.row_index] for column in cells.values()] for variant in part.values())]
        content = "".join(map(format_row, rows)).encode()
        entries, row_numbers = parse_list(transport, [content], assembly, given_roles, is_bed=False)
        yield from (part[number]._replace(text=entry) for entry, number in zip(entries, row_numbers, strict=True))


def list_variants(transport: Transport, frame: Any, columns: Mapping[str, str], assembly: str) -> list[FrameVariant]:
    """Returns the rows that are variants, sorted."""
    frame = get_columns(frame)
    names = list(frame)
    roles = find_field_columns(names, columns)
    cells = {name: read_cells(frame[name]) for name in roles}
    variants = []
    for index, (contig, position, reference, alternate) in enumerate(zip(*cells.values(), strict=True)):
        text = f"{contig}-{position}-{reference}-{alternate}"
        if position.isdigit() and len(text) <= MAX_VARIANT_LENGTH and VARIANT_PATTERN.fullmatch(text):
            variants.append(FrameVariant(contig, int(position), text, index))
    roles |= {name: "info" for name in names if str(name).lower() == "info"} | dict(columns)
    other_names = [name for name in names if name not in cells and not str(name).startswith("fedvar_")]
    context_names = [
        name
        for name in other_names
        if roles.get(name) in CONTEXT_ROLES
        or (name not in roles and is_context_column(str(name), read_distinct_cells(frame[name]), assembly))
    ]
    cells |= {name: read_cells(frame[name]) for name in context_names}
    spelled = [variant for variant in variants if not variant.text.endswith(">")]
    symbolic = [variant for variant in variants if variant.text.endswith(">")]
    # The title of a column that the user names can state an assembly too.
    if context_names or columns:
        spelled = list(apply_context(transport, spelled, cells, roles, assembly))
    if symbolic:
        # An ignored column that can hold the end makes a row without one invalid.
        ignored_roles = {name: "ignore" for name in other_names if name not in cells}
        cells |= {name: read_cells(frame[name]) for name in ignored_roles}
        symbolic = list(apply_context(transport, symbolic, cells, ignored_roles | roles, assembly))
    return sorted(spelled + symbolic)
