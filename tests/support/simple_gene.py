"""A random chr1 with one coding gene of two exons, and records on it."""

import random

from support.sample_data import write_reference

EXONS = [(1001, 1090), (2001, 2090)]
HEADER_LINES = [
    '##FILTER=<ID=LowQual,Description="">',
    '##INFO=<ID=END,Number=1,Type=Integer,Description="">',
    '##FORMAT=<ID=GT,Number=1,Type=String,Description="">',
    '##FORMAT=<ID=DP,Number=1,Type=Integer,Description="">',
]
# Each codon between the start and the stop is CAG, GTG or CAC, in that order.
CODING_SEQUENCE = "ATG" + ("CAG" + "GTG" + "CAC") * 19 + "CAG" + "TAA"
STOP_GAINED = (1004, "C", "T")
LOSS_OF_FUNCTION = {"gene": "GENE1", "filter": {"consequences": ["lof"]}}


def generate_sequence(base_count, replacements=()):
    """`replacements` has the first position and the bases of each part that is not random."""
    bases = random.Random(1).choices("ACGT", k=base_count)
    for position, text in replacements:
        bases[position - 1 : position - 1 + len(text)] = text
    return "".join(bases)


def register_gene(federation, base_count=10_000, replacements=()):
    """Registers the assembly, and returns the sequence."""
    exons = [(EXONS[0][0], CODING_SEQUENCE[:90] + "GT"), (EXONS[1][0] - 2, "AG" + CODING_SEQUENCE[90:])]
    sequence = generate_sequence(base_count, [*exons, *replacements])
    lines = ["##gff-version 3", "chr1 . gene 1001 2090 . + . ID=g1;Name=GENE1"]
    lines.append("chr1 . mRNA 1001 2090 . + . ID=t1;Parent=g1;transcript_id=NM_000001.1")
    lines += [f"chr1 . {kind} {start} {end} . + 0 Parent=t1" for start, end in EXONS for kind in ("exon", "CDS")]
    assembly = {
        "reference_url": write_reference(federation.directory / "reference.fa", "chr1", sequence),
        "annotation_url": federation.write_table("genes.gff3", *lines).as_uri(),
    }
    federation.service.register_resource("assemblies/GRCh38", assembly)
    return sequence


def create_snv(sequence, position):
    base = sequence[position - 1]
    return position, base, "C" if base == "A" else "A"


def format_variant(variant, contig="chr1"):
    return ":".join(map(str, (contig, *variant)))


def format_record(variant, calls, status="PASS", keys="GT", info=".", contig="chr1"):
    position, reference, alternate = variant
    return f"{contig} {position} . {reference} {alternate} . {status} {info} {keys} {calls}"


def list_people(count, prefix="P"):
    return " ".join(f"{prefix}{index}" for index in range(count))


def get_verdict(federation, **request):
    """Returns the verdict, or the reasons of an inconclusive one."""
    result = federation.get_result(**request)
    return result.get("verdict_reasons") or result["verdict"]
