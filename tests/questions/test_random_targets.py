"""Random targets on random small genes, also malformed ones, are answered or refused, and no row is absent by its name.

FEDVAR_TARGET_SEEDS is a range of other seeds, such as 100-2000.
"""

import os
import random

import pytest
from support.federation import start_federation
from support.genes import COMPLEMENTS
from support.sample_data import write_reference

BASE_COUNT = 400
FIRST_SEED, LAST_SEED = map(int, os.environ.get("FEDVAR_TARGET_SEEDS", "1-6").split("-"))
ATTRIBUTES = ["", "", "", ";tag=MANE_Select", ";partial=true", ";tag=cds_end_NF", ";tag=seleno"]
OPERATIONS = ["", "=", "?", "del", "dup", "fs", "Ter", "Ala", "insAla", "insTer", "delinsGlyTer", "Glnext*?", "Alafs*3"]
TERMS = ["lof", "missense", "start_lost", "stop_lost", "intergenic", "intron", "5_prime_UTR", "inframe_insertion"]


def draw_transcript(generator, bases, name):
    """Writes a start and mostly a stop codon into `bases`, and returns the kind, span and attributes of each line."""
    bounds = sorted(generator.sample(range(20, BASE_COUNT - 20), 2 * generator.randint(1, 3)))
    exons = list(zip(bounds[::2], bounds[1::2], strict=True))
    positions = [position for start, end in exons for position in range(start, end + 1)]
    coding = positions[generator.choice([0, 1, 7]) :][: 3 * generator.randint(1, 25) + generator.choice([0, 0, 0, 1])]
    for index in range(0, len(coding) - 2, 3):
        codon = generator.choice(["GCC", "GCC", "CAG", "TGG", "AAA", "CTG"] * 5 + ["TGA"])
        codon = "ATG" if index == 0 else "TAA" if index + 3 == len(coding) else codon
        for position, base in zip(coding[index : index + 3], codon, strict=True):
            bases[position - 1] = base
    parts = [(max(start, coding[0]), min(end, coding[-1])) for start, end in exons] if coding else []
    lines = [("mRNA", (bounds[0], bounds[-1]), f"ID={name};Parent=g1{generator.choice(ATTRIBUTES)}")]
    lines += [("exon", exon, f"Parent={name}") for exon in exons if generator.random() < 0.95]
    return lines + [("CDS", part, f"Parent={name}") for part in parts if part[0] <= part[1]]


def draw_record(generator, contig, sequence, position):
    reference = sequence[position - 1 : position + generator.choice([0, 0, 1, 2, 3, 6, 20])]
    inserted = "".join(generator.choices("ACGT", k=generator.choice([1, 2, 3, len(reference)])))
    alternate = generator.choice([inserted, reference[0], reference + inserted, "<DEL>", "<DUP>"])
    if alternate.startswith("<"):
        return f"{contig} {position} . {reference[0]} {alternate} . PASS END={position + 15} GT 0/1"
    return (
        f"{contig} {position} . {reference} {alternate if alternate != reference else reference + 'A'} . PASS . GT 0/1"
    )


def register_gene(federation, generator, assembly):
    """Returns the contig."""
    bases, contig, strand = (
        generator.choices("ACGT", k=BASE_COUNT),
        generator.choice(["chr1", "chrM"]),
        generator.choice("+-"),
    )
    features = [("gene", (20, BASE_COUNT - 20), "ID=g1;Name=GENE1")]
    for index in range(generator.randint(1, 3)):
        features += draw_transcript(generator, bases, f"NM_{index}.1")
    sequence = "".join(bases) if strand == "+" else "".join(bases)[::-1].translate(COMPLEMENTS)
    lines = []
    for kind, (start, end), attributes in features:
        span = f"{start} {end}" if strand == "+" else f"{BASE_COUNT + 1 - end} {BASE_COUNT + 1 - start}"
        lines.append(f"{contig} . {kind} {span} . {strand} {generator.choice('0' * 20 + '12.')} {attributes}")
    body = {
        "reference_url": write_reference(federation.directory / f"{assembly}.fa", contig, sequence),
        "annotation_url": federation.write_table(f"{assembly}.gff3", *lines).as_uri(),
    }
    federation.service.register_resource(f"assemblies/{assembly}", body)
    positions = sorted(generator.sample(range(2, BASE_COUNT - 25), 60))
    path = federation.write_vcf(assembly, "P1", [draw_record(generator, contig, sequence, each) for each in positions])
    federation.add_dataset(path, "--assembly", assembly, dataset_id=assembly)
    return contig


def draw_request(generator, contig):
    number, names = generator.randint(1, 12), ["Met", "Ala", "Ala", "Gln", "Trp", "Lys", "Leu", "Ter", "Sec"]
    residues = f"{generator.choice(names)}{number}"
    residues += generator.choice(["", "", f"_{generator.choice(names)}{number + generator.randint(0, 2)}"])
    name, terms = generator.choice(["GENE1", "NM_0.1", "NM_1.1"]), {"consequences": [generator.choice(TERMS)]}
    change = f"c.{generator.choice(['', '-', '*'])}{3 * number}{generator.choice(['', '+1'])}del"
    return generator.choice(
        [
            *[{"target": f"{name} p.{residues}{generator.choice(OPERATIONS)}"}] * 4,
            {"target": f"{name} {change} ALSO=NM_0.0:{change} ALSO=p.{residues}{generator.choice(OPERATIONS)}"},
            {"gene": "GENE1", "feature": generator.choice(["gene", "cds"]), "filter": terms},
            {"region": f"{contig}:{30 * number}-{30 * number + 20}", "filter": terms},
        ]
    )


@pytest.fixture(scope="module")
def shared_federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("random-targets")) as federation:
        yield federation


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_random_target_is_answered_or_refused(shared_federation, seed):
    generator, assembly = random.Random(seed), f"genome{seed}"
    contig = register_gene(shared_federation, generator, assembly)
    for request in (draw_request(generator, contig) for _ in range(100)):
        document = shared_federation.run_query(assembly=assembly, **request)
        assert document.get("state") == "complete" or document["error"]["code"] != "internal", (request, document)
    request = {"assembly": assembly, "region": contig, "include_consequences": True}
    for row in shared_federation.get_result(kind="records", **request)["records"]:
        requests = [{"region": contig, "filter": {"consequences": [row["consequence"]]}}] if row["consequence"] else []
        if row["hgvs_p"] and "Xaa" not in row["hgvs_p"]:
            requests.append({"target": f"{row['transcript']}:{row['hgvs_p']}"})
        for request in requests:
            assert shared_federation.get_result(assembly=assembly, **request)["verdict"] != "absent", (request, row)
    shared_federation.run_command("dataset", "remove", assembly)
