"""Region lists from BED files, whose intervals are 0-based and half-open."""

from __future__ import annotations

from collections.abc import Iterable

from fedvar.lists.cells import clean_cell, parse_number
from fedvar.lists.rules import create_error, is_match
from fedvar.lists.statements import Statements, is_feature_name, scan_bed_cells


def parse_regions(lines: Iterable[str], assembly: str | None) -> list[str]:
    """Returns the regions in the spelling of a query. One invalid line refuses the list."""
    statements = Statements(assembly)
    lines = list(lines)
    statements.detect_hg19(lines)
    has_feature_names = any(
        len(fields) > 3 and not is_note(fields) and is_feature_name(fields[3]) for fields in map(split_fields, lines)
    )
    regions = []
    for number, line in enumerate(lines, 1):
        if not (fields := split_fields(line)):
            continue
        text = " ".join(fields)
        if is_note(fields):
            if is_match("one_based", text) and not is_match("zero_based", text):
                raise create_error("one_based", number)
            statements.add_note(text)
            continue
        if "\t" not in line and is_match("bed_grouped_numbers", " ".join(field.replace(" ", "") for field in fields)):
            raise create_error("invalid_bed", number, "spaces can separate fields or groups of digits; use tabs")
        start, end = parse_interval(fields, number)
        assemblies = scan_bed_cells(fields[3:], start, end, has_feature_names)
        statements.add_row(assemblies)
        regions.append((f"{fields[0]}:{start}-{end}", number, assemblies))
    entries = []
    for region, number, assemblies in regions:
        if (suffix := statements.build_suffix(region, assemblies)) is None:
            raise create_error("invalid_bed", number, "several assemblies are stated for it")
        entries.append(region + suffix)
    if not entries:
        raise create_error("empty")
    return entries


def is_note(fields: list[str]) -> bool:
    return is_match("bed_note", fields[0]) or is_match("bed_title", " ".join(fields[1:]))


def split_fields(line: str) -> list[str]:
    """A space separates fields unless tabs separate the first three."""
    fields = [field for field in map(clean_cell, line.split("\t")) if field]
    if len(fields) >= 3 and " " not in fields[0] and not is_match("bed_name_after_space", "\t".join(fields[1:3])):
        return fields
    return [field for field in map(clean_cell, line.replace("\t", " ").split(" ")) if field]


def parse_interval(fields: list[str], line_number: int) -> tuple[int, int]:
    """Returns 1-based bounds. An empty interval is an insertion point, and becomes the two bases around it."""
    if len(fields) < 3:
        raise create_error("invalid_bed", line_number, "expected a contig, a start and an end")
    start, end = parse_number(fields[1]), parse_number(fields[2])
    if start is None or end is None:
        raise create_error("invalid_bed", line_number, "the start or the end is not a whole number")
    if start > end:
        raise create_error("invalid_bed", line_number, "the start is greater than the end")
    return (max(start, 1), end + 1) if start == end else (start + 1, end)
