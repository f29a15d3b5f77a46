"""The other notations of a row's variant, which only the query can compare with it."""

from __future__ import annotations

from contextlib import suppress

from fedvar.lists.cells import RowError, VariantCell, get_cell, parse_variant_cell
from fedvar.lists.layout import Layout
from fedvar.lists.rules import capture_group, is_match
from fedvar.lists.statements import is_lifted, parse_position
from fedvar.lists.transcripts import format_gene_change, format_stated_change

MAX_OTHER_SPELLING_COUNT = 4


def format_other_spellings(layout: Layout, cells: list[str], variants: list[VariantCell], expected: list[str]) -> str:
    """Returns the text to append to the entry of a row with one variant. `expected` is the assembly of the query."""
    variant = variants[0]
    if len(variants) > 1 or is_match("structural_allele", variant.text):
        return ""
    texts = []
    for index, role in enumerate(layout.roles):
        if index in layout.columns or (role != "variant" and index not in layout.identifier_indexes):
            continue
        if not (other := parse_variant_cell(get_cell(cells, index))):
            continue
        if other.get_notation() == variant.get_notation() or is_match("alias_title", layout.titles.cells[index]):
            continue
        if other.spelling == "identifier":
            # In upper case, it can be a person's number in a study.
            texts.append("" if other.text.startswith("RS") else other.text)
        elif role != "variant":
            continue
        elif other.get_notation() == "change":
            texts.append(format_stated_change(layout, cells, other, index))
            # An rsID states no allele, so it is also compared with a change without a transcript.
            if not texts[-1] and variant.spelling == "identifier":
                with suppress(RowError):
                    texts[-1] = format_gene_change(layout, cells, other)
                texts[-1] = texts[-1] or capture_group("change", other.text) or ""
        elif needs_comparison(variant, other) and not is_lifted(layout, variant, other, index, expected):
            texts.append(other.text)
    return "".join(f" ALSO={text}" for text in list(dict.fromkeys(filter(None, texts)))[:MAX_OTHER_SPELLING_COUNT])


def is_located_snv(variant: VariantCell) -> bool:
    return is_match("single_base_variant", variant.text) and parse_position(variant.text) is not None


def needs_comparison(variant: VariantCell, other: VariantCell) -> bool:
    """The parser has compared two SNVs. A contig that is no chromosome or accession can be a person's name."""
    return (
        (parse_position(other.text) is not None or is_match("mitochondrial_change", other.text))
        and not is_match("structural_allele", other.text)
        and not all(map(is_located_snv, (variant, other)))
    )
