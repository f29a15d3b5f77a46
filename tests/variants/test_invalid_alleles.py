"""A record whose REF contradicts the reference, or whose alleles are not bases, keeps a region from being absent."""

import pytest
from support.hot_blocks import repeat_until_hot
from support.simple_gene import LOSS_OF_FUNCTION, STOP_GAINED, create_snv, format_record, get_verdict, register_gene

RELATED = ["related_variants"]
POSITION = STOP_GAINED[0]
REQUESTS = [LOSS_OF_FUNCTION, {"target": "GENE1 p.Gln2Ter"}, {"gene": "GENE1", "filter": {"ref": "C", "alt": "T"}}]


def add_records(federation, sequence, *records):
    other_records = [format_record(create_snv(sequence, position), "0/1 0/0") for position in range(3000, 9000, 500)]
    federation.add_dataset(federation.write_vcf("cohort", "P1 P2", [*records, *other_records]), "--replace")


@pytest.mark.parametrize(
    ("alleles", "calls"),
    [("TC", "0/1 1/1"), ("TC", "0/0 0/0"), ("GA", "0/1 0/0"), ("CN", "0/1 0/0"), ("NT", "0/1 0/0")],
)
def test_invalid_record_of_a_stop_codon_is_related(federation, alleles, calls):
    sequence = register_gene(federation)
    add_records(federation, sequence, format_record((POSITION, *alleles), calls))
    assert [get_verdict(federation, **request) == "absent" for request in REQUESTS] == [False] * 3
    assert get_verdict(federation, gene="GENE1", filter={"variant_types": ["DEL"]}) == "absent"
    assert get_verdict(federation, gene="GENE1", filter={"consequences": ["intron_variant"]}) == "absent"


def test_invalid_record_without_a_carrier_or_a_consequence_is_not_related(federation):
    sequence = register_gene(federation)
    _, base, other_base = create_snv(sequence, 1500)
    records = [format_record((POSITION, "G", "A"), "0/0 0/0"), format_record((1500, other_base, base), "0/1 0/0")]
    add_records(federation, sequence, *records)
    assert [get_verdict(federation, **request) for request in REQUESTS[:2]] == ["absent"] * 2


def test_exchanged_record_without_a_carrier_is_related_in_a_hot_block(federation):
    sequence = register_gene(federation)
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600})
    add_records(federation, sequence, format_record((POSITION, "T", "C"), "0/0 0/0"))

    def check_answers():
        assert get_verdict(federation, region="chr1:900-1100") == RELATED

    repeat_until_hot(federation, check_answers, ["chr1:2900-3100"])
