"""Titles, numbers and variants as spreadsheets save them."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

from fedvar.lists.rules import (
    ASSEMBLIES,
    PATTERNS,
    REPLACEMENTS,
    SPELLINGS,
    TITLES,
    capture_group,
    is_match,
    list_matching_keys,
    remove_matches,
)

MAX_TARGET_LENGTH = 100_000


class RowError(Exception):
    """The row is invalid. The argument is the cause, which is sent instead of its cells."""


class VariantCell(NamedTuple):
    spelling: str
    # Without the assembly, the protein change and remarks such as the zygosity.
    text: str
    assemblies: list[str]

    def get_notation(self) -> str:
        return "change" if self.spelling in ("transcript", "gene") else self.spelling

    def build_key(self) -> str:
        """Returns a text that is equal for two cells of one notation that state the same change."""
        key = remove_matches("spelling_details", self.text).lower()
        return key.replace("-", "") if self.spelling == "fields" else capture_group("stated_bases", key) or key


def parse_variant_cell(cell: str) -> VariantCell | None:
    """Returns `None` unless all of `cell` is one variant with its annotations."""
    if len(cell) > MAX_TARGET_LENGTH or not is_match("mention", cell):
        return None
    statements = " ".join(PATTERNS["assembly_statement"].findall(cell))
    text = remove_matches("assembly_statement", cell) if statements else cell
    for spelling, pattern in SPELLINGS.items():
        if match := pattern.match(text):
            if spelling == "fields" and is_match("legacy_intronic_name", text):
                return None
            return VariantCell(spelling, match[1], list_assemblies(statements))
    return None


def list_assemblies(text: str) -> list[str]:
    return list_matching_keys(ASSEMBLIES, text) if text else []


def get_cell(cells: Sequence[str], index: int) -> str:
    return cells[index] if index < len(cells) else ""


def join_cells(cells: Sequence[str]) -> str:
    return " ".join(filter(None, cells))


def compute_width(cells: Sequence[str]) -> int:
    """Returns the number of cells up to the last one with content."""
    return next((width for width in range(len(cells), 0, -1) if cells[width - 1]), 0)


def clean_cell(cell: str) -> str:
    """Replaces typographic characters and whitespace with their plain forms, and trims quotation marks."""
    if is_match("irregular_text", cell):
        for pattern, replacement in REPLACEMENTS:
            cell = pattern.sub(replacement, cell)
    return cell


def classify_title(title: str) -> str:
    """Returns the column's role, or "". Ignores case, punctuation, an assembly and a suffix in parentheses."""
    name = remove_matches("non_alphanumeric", remove_matches("title_details", title))
    role = get_cell(list_matching_keys(TITLES, name), 0)
    if role not in ("position", "start"):
        return role
    if is_match("zero_based", title) or not has_base_unit(title):
        return "start"
    return "position" if is_match("one_based", title) else role


def has_base_unit(title: str) -> bool:
    """Returns whether each word in the parentheses of `title` is known to leave its numbers genomic bases."""
    return not remove_matches("base_unit_text", title)


def parse_number(cell: str) -> int | None:
    """Accepts digit grouping and zero decimals, but not `1.000`, which is 1 or 1000."""
    number = remove_matches("zero_decimals", cell)
    if is_match("grouped_number", number) and not is_match("ambiguous_number", number):
        number = remove_matches("non_alphanumeric", number)
    return int(number) if is_match("whole_number", number) else None
