"""Normalization of variants, and the types that the server and the readers share."""

from dataclasses import dataclass, field
from typing import Literal, NamedTuple

import pysam

Kind = Literal["exists", "count", "records"]

# The counts of one variant, in this order. The last one is the size of the datasets that list it.
COUNT_NAMES = (
    "carrier_count",
    "allele_count",
    "homozygous_count",
    "hemizygous_count",
    "filtered_carrier_count",
    "called_sample_count",
    "allele_number",
    "listed_sample_count",
)
Counts = tuple[int, ...]


class Variant(NamedTuple):
    position: int
    reference: str
    alternate: str
    end: int


class Task(NamedTuple):
    """Selects the variants of one file that overlap `start..end` and begin at `min_position` or later."""

    file_index: int
    contig: str
    start: int
    end: int
    min_position: int
    needs_rows: bool
    needs_carriers: bool


@dataclass
class TaskResult:
    rows: list[tuple[Variant, Counts]] = field(default_factory=list)
    # One bit for each sample.
    carriers: int = 0
    allele_count: int = 0


def normalize_variant(fasta: pysam.FastaFile, contig: str, position: int, reference: str, alternate: str) -> Variant:
    """Trims and left-aligns a sequence allele."""
    while reference[-1] == alternate[-1]:
        if len(reference) == 1 or len(alternate) == 1:
            if position == 1:
                break
            position -= 1
            base = fasta.fetch(contig, position - 1, position)
            reference, alternate = base + reference, base + alternate
        reference, alternate = reference[:-1], alternate[:-1]
    while len(reference) > 1 and len(alternate) > 1 and reference[0] == alternate[0]:
        position, reference, alternate = position + 1, reference[1:], alternate[1:]
    return Variant(position, reference, alternate, position + len(reference) - 1)
