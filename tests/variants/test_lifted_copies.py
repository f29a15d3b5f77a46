"""A variant is lifted to where the other assembly's datasets have it, and one call counts for one locus."""

import random

import pytest
from support.beacon import query_variants
from support.federation import format_snv
from support.genes import write_sequences

SEQUENCE = "".join(random.Random(1).choices("ACGT", k=20_000))
SEQUENCE = SEQUENCE[:15_000] + "A" + SEQUENCE[15_001:]


def register_assemblies(federation, sequences, other_sequences, chains):
    """Each of `chains` is one block of GRCh37: its score, the contig, start and length there, and those in GRCh38."""
    lines = [
        f"chain {score} {contig} {len(sequences[contig])} + {start} {start + length} "
        f"{other} {len(other_sequences[other])} + {other_start} {other_start + length} {index}\n{length}\n\n"
        for index, (score, (contig, start, length), (other, other_start)) in enumerate(chains)
    ]
    (federation.directory / "lift.chain").write_text("".join(lines))
    body = {"reference_url": write_sequences(federation, "GRCh38.fa", other_sequences)}
    federation.service.register_resource("assemblies/GRCh38", body)
    body = {"reference_url": write_sequences(federation, "GRCh37.fa", sequences)}
    body["chain_urls"] = {"GRCh38": (federation.directory / "lift.chain").as_uri()}
    federation.service.register_resource("assemblies/GRCh37", body)


def register_datasets(federation, other_record):
    federation.add_dataset(
        federation.write_vcf("other", "P1", [other_record]), "--assembly", "GRCh38", dataset_id="other"
    )
    record = f"chr1 100 . {SEQUENCE[99]} {SEQUENCE[99]}T . PASS . GT 0/1"
    federation.add_dataset(federation.write_vcf("own", "P2", [record]), "--assembly", "GRCh37", dataset_id="own")


@pytest.mark.parametrize("contig", ["chrX", "chrY"])
def test_variant_that_lifts_into_a_pseudoautosomal_region_is_found(federation, contig):
    chains = [(1, ("chr1", 0, 20_000), ("chrY", 0))]
    register_assemblies(federation, {"chr1": SEQUENCE}, {"chrX": SEQUENCE, "chrY": SEQUENCE}, chains)
    register_datasets(federation, format_snv(15_001, contig=contig))
    assert federation.get_result(assembly="GRCh37", variant="chr1:15001:A:G")["carrier_count"] == 1


@pytest.mark.parametrize(("score", "expected"), [(1, [1, 0]), (9, [0, 0]), (10, [0, 1])])
def test_only_the_best_chain_to_a_position_lifts(federation, score, expected):
    chains = [(9, ("chr1", 0, 20_000), ("chr1", 0)), (score, ("chr1", 20_000, 2000), ("chr1", 14_000))]
    register_assemblies(federation, {"chr1": SEQUENCE + SEQUENCE[14_000:16_000]}, {"chr1": SEQUENCE}, chains)
    register_datasets(federation, format_snv(15_001))
    request = {"assembly": "GRCh37", "variants": ["chr1:15001:A:G", "chr1:21001:A:G"]}
    assert [entry["carrier_count"] for entry in federation.get_result(**request)["variants"]] == expected
    assert federation.get_result(**request, combine="all")["verdict"] != "present"


def test_beacon_lifts_each_form_of_a_sequence_query(federation):
    chains = [(1, ("chr1", 0, 20_000), ("chr1", 7))]
    register_assemblies(federation, {"chr1": SEQUENCE}, {"chr1": "ACGTACG" + SEQUENCE}, chains)
    deleted = SEQUENCE[15_000:15_004]
    for ref, alt, forms in [
        ("A", "G", [{}, {"referenceBases": "N"}, {"referenceBases": "R"}, {"end": 15_001}]),
        (deleted, "A", [{"referenceBases": "NNNN"}, {"referenceBases": deleted, "end": 15_001}]),
    ]:
        register_datasets(federation, f"chr1 15008 . {ref} {alt} . PASS . GT 0/1")
        location = {"assemblyId": "GRCh37", "referenceName": "1", "start": 15_000}
        for parameters in forms:
            document = query_variants(federation.service, **location, alternateBases=alt, **parameters)
            assert document["responseSummary"]["exists"], parameters
        assert not query_variants(federation.service, **location, alternateBases="T")["responseSummary"]["exists"]
    # Without REF, ALT can also be an insertion without its anchor base.
    assert query_variants(federation.service, **location | {"start": 100}, alternateBases="T")["responseSummary"][
        "exists"
    ]


def test_overlapping_variant_of_two_assemblies_counts_once(federation):
    chains = [(1, ("chr1", 0, 19_000), ("chr1", 1000))]
    register_assemblies(federation, {"chr1": SEQUENCE[1000:]}, {"chr1": SEQUENCE}, chains)
    for assembly, position in (("GRCh38", 15_001), ("GRCh37", 14_001)):
        name = federation.write_vcf(assembly, assembly, [format_snv(position)])
        federation.add_dataset(name, "--assembly", assembly, dataset_id=assembly.lower())
    assert federation.get_result(assembly="GRCh37", variant="chr1:14001:A:C")["overlapping_variant_count"] == 1
