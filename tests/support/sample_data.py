"""The files of the `service` fixture, whose answers are known by construction."""

import subprocess
from pathlib import Path

# Positions 1-1000 repeat ACGT, except for G at 500, CACACACACA at 501-510 and T at 511.
SEQUENCE = ("ACGT" * 125)[:499] + "G" + "CA" * 5 + "T" + ("ACGT" * 750)[511:]

# Site, and then POS, REF, ALT, INFO and the genotypes of each record.
DATASETS = {
    "genome-a": (
        "a",
        [
            (101, "A", "G", ".", "0/1 1/1 0/0 0/0"),
            (102, "C", "T", ".", "0/0 0/0 0/1 0/0"),
            (500, "GCA", "G", ".", "0/1 0/0 0/0 0/0"),
            (1201, "N", "<DEL>", "END=1500", "0/0 0/0 0/0 0/1"),
            *((position, "A", "C", ".", "0/1 0/0 0/0 0/0") for position in range(2001, 2999, 4)),
        ],
    ),
    "genome-b": ("b", [(101, "A", "G", ".", "0/1 0/0 0/0"), (508, "ACA", "A", ".", "0/0 1/1 0/0")]),
    "exome": ("b", [(101, "A", "T", ".", "0/1 0/0")]),
    "offline": ("down", [(105, "A", "G", ".", "0/1")]),
}

ANNOTATION = """##gff-version 3
chr17 . gene 90 1000 . + . ID=g1;Name=ABC1;gene_synonym=OLD1,XYZ2,C9orf72
chr17 . mRNA 90 1000 . + . ID=t1;Parent=g1;transcript_id=NM_000001.2
chr17 . exon 90 110 . + . Parent=t1
chr17 . exon 900 1000 . + . Parent=t1
chr17 . CDS 95 110 . + 0 Parent=t1
chr17 . CDS 900 949 . + 2 Parent=t1
""".replace(" ", "\t")

IDENTIFIERS = """#CHROM POS ID REF ALT QUAL FILTER INFO
17 101 12 A G . . RS=11
17 102 rs12 C A,T . . .
""".replace(" ", "\t")


def write_reference(path, contig, sequence):
    """Writes a FASTA file and its index, and returns the file's URL."""
    path.write_text(f">{contig}\n{sequence}\n")
    index_fields = [contig, len(sequence), len(contig) + 2, len(sequence), len(sequence) + 1]
    Path(f"{path}.fai").write_text("\t".join(map(str, index_fields)) + "\n")
    return path.as_uri()


def write_dataset(path, records, contig="chr17", base_count=None):
    samples = [f"person{index}" for index in range(len(records[0][4].split()))]
    lines = [
        "##fileformat=VCFv4.2",
        f"##contig=<ID={contig},length={base_count or len(SEQUENCE)}>",
        " ".join(["#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT", *samples]),
        *(f"{contig} {position} . {ref} {alt} . PASS {info} GT {calls}" for position, ref, alt, info, calls in records),
    ]
    path.write_text("\n".join(lines).replace(" ", "\t") + "\n")
    subprocess.run(["bgzip", path], check=True)
    subprocess.run(["tabix", "-p", "vcf", f"{path}.gz"], check=True)
