"""A line that a record only implies does not make an uncovered target "absent"."""

import pytest
from known_bugs.harness import format_snv, start_federation


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        yield federation


def test_junction_without_carrier_covers_nothing(federation):
    federation.write_table("panel.bed", "chr1 9000 11000")
    name = federation.write_vcf("cohort", "A B", ["chr1 10000 . A A[chr1:90000[ . PASS SVTYPE=BND GT 0/0 0/0"])
    federation.add_dataset(name, "--targets", "panel.bed", whole_genome=False)
    result = federation.get_result(region="chr1:60000-61000", filter={"variant_types": ["SV"]})
    assert result["verdict"] == "inconclusive"


def test_line_without_alternate_allele_covers_no_other_type(federation):
    name = federation.write_vcf("array", "A B", [format_snv(100, "0/1 0/0"), "chr1 500 . A . . PASS . GT 0/0 ./."])
    federation.add_dataset(name, "--variant-types", "SNV")
    assert federation.get_result(variant="chr1:500:A:AT")["verdict"] == "inconclusive"
    assert federation.get_result(variant="chr1:500:A:T")["verdict"] == "absent"
