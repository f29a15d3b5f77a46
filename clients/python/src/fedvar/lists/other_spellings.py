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
    # An rsID states no allele, so it is compared with every other notation of its row.
    is_identifier = variant.spelling == "identifier"
    for index, cell in enumerate(cells):
        role = get_cell(layout.roles, index)
        is_compared = role == "variant" or (is_identifier and role != "alias")
        if index in layout.columns or not (is_compared or index in layout.identifier_indexes):
            continue
        if not (other := parse_variant_cell(cell)):
            continue
        title = get_cell(layout.titles.cells, index)
        if other.get_notation() == variant.get_notation() or is_match("alias_title", title):
            continue
        if other.spelling == "identifier":
            # In upper case, it can be a person's number in a study.
            texts.append("" if other.text.startswith("RS") else other.text)
        elif not is_compared:
            continue
        elif other.get_notation() == "change":
            text = format_stated_change(layout, cells, other, index)
            # Under an unknown title, any word before the change can be a person's name.
            if not text and is_identifier and role == "variant":
                with suppress(RowError):
                    text = format_gene_change(layout, cells, other)
            if not text and is_identifier:
                text = capture_group("change", other.text) or ""
            texts.append(text)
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
