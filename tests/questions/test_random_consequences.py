"""A filter, which reads only some bases, selects what the consequences of all rows of a random contig say."""

import itertools
import random

import pytest
from support.federation import start_federation
from support.sample_data import write_reference

PEOPLE = [f"P{index}" for index in range(4)]
STOP_CODONS = ("TAA", "TAG", "TGA")
LOSS_OF_FUNCTION = {
    "transcript_ablation",
    "splice_acceptor_variant",
    "splice_donor_variant",
    "stop_gained",
    "frameshift_variant",
}


def draw_bases(generator, length):
    return "".join(generator.choices("ACGT", k=length))


def draw_gene(generator, name, offset, strand):
    """Returns the bases of a gene of four exons that follows `offset`, and its GFF3 lines."""
    codons = [codon for _ in range(130) if (codon := draw_bases(generator, 3)) not in STOP_CODONS]
    coding = "ATG" + "".join(codon * generator.choice([1] * 9 + [3]) for codon in codons) + "TAA"
    cuts = [0, *(index * len(coding) // 4 + generator.randrange(3) for index in (1, 2, 3)), len(coding)]
    bases, parts = draw_bases(generator, 30), []
    for start, end in itertools.pairwise(cuts):
        bases += f"GT{draw_bases(generator, 80)}AG" if start else ""
        parts.append((len(bases) + 1, len(bases) + end - start))
        bases += coding[start:end]
    bases += draw_bases(generator, 90)
    exons = [(1, parts[0][1]), *parts[1:-1], (parts[-1][0], len(bases))]
    features = [("gene", 1, len(bases), f"ID={name};Name={name}")]
    features += [("mRNA", 1, len(bases), f"ID=t{name};Parent={name};transcript_id=NM_{offset}.1")]
    features += [
        (kind, *span, f"Parent=t{name}") for kind, spans in [("exon", exons), ("CDS", parts)] for span in spans
    ]
    if strand == "-":
        bases = bases[::-1].translate(str.maketrans("ACGT", "TGCA"))
        features = [(kind, len(bases) + 1 - end, len(bases) + 1 - start, text) for kind, start, end, text in features]
    return bases, [
        f"chr1 . {kind} {offset + start} {offset + end} . {strand} . {text}" for kind, start, end, text in features
    ]


def draw_record(generator, sequence, position):
    length, base = generator.randrange(1, 7), sequence[position - 1]
    end = min(len(sequence), position + generator.choice([60, 300, 2000, 20_000]))
    alleles, info = generator.choices(
        [
            (f"{base} {generator.choice('ACGT'.replace(base, ''))}", "."),
            (f"{sequence[position - 1 : position + length]} {base}", "."),
            (f"{base} {base}{draw_bases(generator, length)}", "."),
            (f"{base} <DEL>", f"END={end}"),
        ],
        [60, 20, 19, 1],
    )[0]
    carrier = generator.choice(PEOPLE)
    return f"chr1 {position} . {alleles} . PASS {info} GT " + " ".join(
        "0/1" if name == carrier else "0/0" for name in PEOPLE
    )


@pytest.fixture(scope="module")
def genes(tmp_path_factory):
    generator = random.Random(1)
    sequence, lines, positions = draw_bases(generator, 100), [], []
    for index in range(8):
        bases, gene_lines = draw_gene(generator, f"GENE{index}", len(sequence), "+-"[index % 2])
        positions += generator.sample(range(len(sequence) - 50, len(sequence) + len(bases) + 50), 250)
        sequence += bases + draw_bases(generator, generator.choice([200, 7000]))
        lines += gene_lines
    with start_federation(tmp_path_factory.mktemp("random-consequences")) as federation:
        assembly = {
            "reference_url": write_reference(federation.directory / "reference.fa", "chr1", sequence),
            "annotation_url": federation.write_table("genes.gff3", "##gff-version\t3", *lines).as_uri(),
        }
        federation.service.register_resource("assemblies/GRCh38", assembly)
        records = [draw_record(generator, sequence, position) for position in sorted(positions)]
        federation.add_dataset(federation.write_vcf("lab", " ".join(PEOPLE), records))
        yield federation


def list_rows(federation, **request):
    return federation.get_result(kind="records", include_consequences=True, limit=10_000, **request)["records"]


def identify_rows(rows):
    return [(row["position"], row["end"], row["ref"], row["alt"]) for row in rows]


@pytest.mark.parametrize("target", [{"region": "chr1"}, {"gene": "GENE2"}, {"gene": "GENE5"}])
def test_loss_of_function_equals_the_rows_with_those_terms(genes, target):
    all_rows, conditions = list_rows(genes, **target), {"consequences": ["lof"]}
    actual = list_rows(genes, **target, filter=conditions)
    # Such a deletion is also a feature_truncation, which is less severe.
    is_truncation = {"stop_lost", "start_lost", "feature_truncation"}.__contains__
    expected = [
        row
        for row in all_rows
        if row["consequence"] in LOSS_OF_FUNCTION or (row["alt"] == "<DEL>" and is_truncation(row["consequence"]))
    ]
    assert len(expected) > 20 and identify_rows(actual) == identify_rows(expected)
    assert genes.get_result(**target, filter=conditions)["allele_count"] == sum(row["allele_count"] for row in expected)


def test_each_term_finds_the_rows_that_show_it(genes):
    all_rows = list_rows(genes, region="chr1")
    terms = {row["consequence"] for row in all_rows}
    assert len(terms) > 18
    for term in terms:
        actual = identify_rows(list_rows(genes, region="chr1", filter={"consequences": [term]}))
        assert set(identify_rows(row for row in all_rows if row["consequence"] == term)) <= set(actual), term


def test_protein_change_finds_exactly_the_rows_that_show_it(genes):
    rows = [row for row in list_rows(genes, region="chr1") if row["hgvs_p"] and not row["hgvs_p"].endswith(("=", "?"))]
    for gene, change in random.Random(2).sample(sorted({(row["gene"], row["hgvs_p"]) for row in rows}), 60):
        expected = [row for row in rows if (row["gene"], row["hgvs_p"]) == (gene, change)]
        assert identify_rows(list_rows(genes, target=f"{gene} {change}")) == identify_rows(expected), (gene, change)
