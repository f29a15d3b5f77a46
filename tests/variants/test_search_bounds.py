"""Reaching a bound of the comparison of haplotypes gives `related_variants`, and never "absent"."""

import random

import pytest
from support.simple_gene import (
    EXONS,
    LOSS_OF_FUNCTION,
    create_snv,
    format_record,
    format_variant,
    generate_sequence,
    get_verdict,
    list_people,
    register_gene,
)

RELATED = ["related_variants"]


def add_person(federation, sequence, variants, *options):
    """Registers one person, who has `variants` and, far from them, an SNV and a deletion."""
    variants = [*variants, create_snv(sequence, 9000), (9500, sequence[9499:9501], sequence[9499])]
    records = [format_record(variant, "0/1") for variant in sorted(variants)]
    federation.add_dataset(federation.write_vcf("P1", "P1", records), *options)


def list_snvs(position, reference, alternate):
    pairs = enumerate(zip(reference, alternate, strict=True), position)
    return [(position, old, new) for position, (old, new) in pairs if old != new]


@pytest.mark.parametrize(
    ("reference", "alternate", "query"),
    [
        # An inversion, which one aligner writes as eight SNVs, and another as a deletion and an insertion.
        ("AGTTATGGGC", "GCCCATAACT", "5000:CAGTTATGG:C"),
        ("AGTTATGGGCTTCAGG", "TTCAGGCACACCTGTA", "5000:CAGTTATGGGC:C"),
    ],
)
def test_long_run_of_snvs_can_be_a_deletion_and_an_insertion(federation, reference, alternate, query):
    sequence = register_gene(federation, replacements=[(4991, "CTGTCGTCCC" + reference + "CAATGAAGAG")])
    add_person(federation, sequence, list_snvs(5001, reference, alternate))
    assert get_verdict(federation, variant=f"chr1:{query}") == RELATED
    assert get_verdict(federation, variant=format_variant(create_snv(sequence, 4970))) == "absent"


@pytest.mark.parametrize(("start", "expected"), [(EXONS[0][0] + 30, RELATED), (1500, "absent")])
def test_long_run_of_snvs_leaves_a_consequence_open_only_where_it_can_arise(federation, start, expected):
    sequence = register_gene(federation)
    # In the exon, each changes the middle base of a codon, and none gives a stop.
    positions = range(start + 1, start + 31, 3)
    add_person(
        federation, sequence, [(at, sequence[at - 1], "G" if sequence[at - 1] == "C" else "C") for at in positions]
    )
    assert get_verdict(federation, **LOSS_OF_FUNCTION) == expected


@pytest.mark.parametrize(
    ("variants", "expected"),
    [
        ([(5006, "A", "ATAAGGGC")], RELATED),
        ([(5003, "C", "G"), (5006, "A", "ATAAGGGC")], RELATED),
        ([(5003, "C", "G")], "absent"),
    ],
)
def test_delins_can_be_called_in_part(federation, variants, expected):
    sequence = register_gene(federation, replacements=[(4991, "TGGGAACTCG" + "TACCAA" + "GCGAGTCAGC")])
    add_person(federation, sequence, variants)
    assert get_verdict(federation, variant="chr1:5001:TACCAA:GCAATAAGGGC") == expected


@pytest.mark.parametrize(("calls", "expected"), [(["0/1 0/0", "0/1 0/0"], RELATED), (["0/1 0/0", "0/0 0/1"], "absent")])
def test_two_snvs_of_a_long_mnv_count_only_in_one_person(federation, calls, expected):
    register_gene(federation, replacements=[(5001, "ACGTCA")])
    records = [format_record(snv, call) for snv, call in zip([(5001, "A", "T"), (5006, "A", "G")], calls, strict=True)]
    federation.add_dataset(federation.write_vcf("pair", "P1 P2", records))
    assert get_verdict(federation, variant="chr1:5001:ACGTCA:TGTAGG") == expected


@pytest.mark.parametrize(
    ("cis_count", "trans_count", "expected"), [(1, 9, RELATED), (0, 9, "absent"), (9, 0, "absent")]
)
def test_pair_of_common_snvs_in_a_codon_has_its_own_frequency(federation, cis_count, trans_count, expected):
    register_gene(federation)
    # CAC becomes GAC, CAA or, with both, GAA.
    pairs = [("0|1", "0|1")] * cis_count + [("0|1", "1|0")] * trans_count + [("0|1", "0|0"), ("0|0", "0|1")] * 20
    pairs += [("0|0", "0|0")] * (100 - len(pairs))
    records = [
        format_record(snv, " ".join(f"{pair[index]}:1010" for pair in pairs), keys="GT:PS")
        for index, snv in enumerate([(1010, "C", "G"), (1012, "C", "A")])
    ]
    federation.add_dataset(federation.write_vcf("cohort", list_people(100), records))
    condition = {"consequences": ["missense_variant"], "max_carrier_frequency": 0.05}
    assert get_verdict(federation, gene="GENE1", filter=condition) == expected


@pytest.mark.parametrize("has_summary", [False, True])
def test_indel_without_a_reference_is_related_to_its_possible_shifts(federation, has_summary):
    records = [format_record(variant, "0/1") for variant in [(5000, "TAG", "T"), (7060, "A", "AA"), (9000, "A", "G")]]
    name = federation.write_vcf("P1", "P1", records)
    if has_summary:
        federation.run_command("summarize", name)
    federation.add_dataset(name, *["--summaries"] * has_summary)
    expected = dict.fromkeys(["5002:GAG:G", "5061:AGA:A", "7000:C:CA"], RELATED)
    expected |= dict.fromkeys(["5002:CAG:C", "5003:GAG:G", "5002:GTG:G", "5102:GAG:G", "7000:C:CT"], "absent")
    assert {text: get_verdict(federation, variant=f"chr1:{text}") for text in expected} == expected


def test_indel_code_is_related_anywhere_in_the_repeat(federation):
    sequence = register_gene(federation, replacements=[(4000, "C" + "GAA" * 6 + "T")])
    add_person(federation, sequence, [(4016, "I", "D")])
    assert get_verdict(federation, variant="chr1:4000:CGAA:C") == RELATED
    assert get_verdict(federation, variant="chr1:4001:G:T") == "absent"


def test_edit_of_an_alignment_with_dear_gap_extensions_is_related(federation):
    window = "TTAGGCGAACAACTGAAACATTGAGTTCTGGCTCAGGGCATGTACATAAAGCATCGAATCTGATACGAGTTGGCAAGGGAAATCCCAGTA"
    sequence = register_gene(federation, replacements=[(5001, window)])
    add_person(federation, sequence, [(5037, "G", "GATTTT"), (5040, "A", "C"), (5043, "TACATAAAG", "T")])
    assert get_verdict(federation, variant="chr1:5039:C:A") == RELATED


def test_miss_in_a_long_variable_repeat_exhausts_the_search(federation):
    unit, generator, person_count = generate_sequence(12), random.Random(1), 2000
    sequence = register_gene(federation, replacements=[(4000, "T" + unit * 120)])
    variants = [create_snv(sequence, position) for position in range(4010, 5400, 20)]
    indels = [(4012, unit[-1] + unit, unit[-1]), (4012, unit[-1], unit[-1] + unit)]
    people = [{*generator.sample(variants, 5), *indels} for _ in range(person_count)]
    records = [
        format_record(variant, " ".join("0/1" if variant in carried else "0/0" for carried in people))
        for variant in sorted(variants + indels)
    ]
    federation.add_dataset(federation.write_vcf("cohort", list_people(person_count), records))
    # No record has the ALT G, so no composite is related.
    result = federation.get_result(variant=f"chr1:{sequence.index('T', 4700) + 1}:T:G")
    assert (result["verdict_reasons"], result["related_variants"]) == (RELATED, [])
    # More variants in one repeat than one computation of a worker has.
    results = federation.get_result(variants=list(map(format_variant, variants[:20])))["variants"]
    expected = [sum(variant in carried for carried in people) for variant in variants[:20]]
    assert [entry["carrier_count"] for entry in results] == expected


def test_region_in_the_repeat_of_an_indel_code_is_not_absent(federation):
    sequence = register_gene(federation, replacements=[(4000, "G" + "CA" * 30 + "T"), (6000, "GTCAAAAAGCT")])
    verdicts = dict.fromkeys(["chr1:3995-4010", "chr1:4058-4070", "chr1:6003-6004"], "inconclusive")
    verdicts |= dict.fromkeys(["chr1:3980-3995", "chr1:4065-4080", "chr1:5990-6000"], "absent")
    verdicts[format_variant(create_snv(sequence, 4010))] = "absent"
    add_person(federation, sequence, [(4050, "I", "D"), (6008, "D", "I")])
    assert {target: federation.get_result(target=target)["verdict"] for target in verdicts} == verdicts


def test_graph_decides_a_miss_in_a_long_run_of_substitutions(federation):
    sequence = register_gene(federation, replacements=[(2001, "ACGT" * 250)])
    add_person(federation, sequence, [(position, "A", "G") for position in range(2001, 2999, 4)])
    for variant in ("chr1:2001:A:C", "chr1:2501:A:T", "chr1:2502:C:T"):
        assert federation.get_result(variant=variant)["verdict"] == "absent", variant
    assert get_verdict(federation, variant="chr1:2501:ACGTA:GCGTG") == RELATED


def test_snv_to_a_base_that_a_dense_run_lacks_is_absent(federation):
    sequence = register_gene(federation, replacements=[(2001, "A" * 200)])
    add_person(federation, sequence, [(position, "A", "C") for position in range(2001, 2201)])
    assert federation.get_result(variant="chr1:2100:A:G")["verdict"] == "absent"
