"""Carried variants that a query states in another representation."""

import pytest
from support.federation import format_snv
from support.sample_data import write_reference

# Bases 101 to 112 are TACGTCAGCTGC.
SEQUENCE = "AG" * 50 + "TACGTCAGCTGC" + "AG" * 50


def register_records(federation, alleles):
    """Registers one haplotype that has each `(position, reference, alternate)` of `alleles`."""
    reference_url = write_reference(federation.directory / "reference.fa", "chr1", SEQUENCE)
    federation.service.register_resource("assemblies/GRCh38", {"reference_url": reference_url})
    records = ["chr1 {} . {} {} . PASS . GT 0|1".format(*allele) for allele in alleles]
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(11), *records]))
    for allele in alleles:
        assert federation.get_result(variant="chr1:{}:{}:{}".format(*allele))["verdict"] == "present"


@pytest.mark.parametrize(
    ("alleles", "variant"),
    [
        ([(102, "ACGT", "CGTA")], "chr1:101:TA:T"),
        ([(101, "TA", "T"), (105, "TC", "T"), (110, "T", "TAA")], "chr1:102:ACGTCAGCT:CGTAGCTAA"),
    ],
    ids=["indel_query_with_mnv_record", "mnv_query_with_three_indels"],
)
def test_haplotype_with_another_alignment(federation, alleles, variant):
    register_records(federation, alleles)
    assert federation.get_result(variant=variant)["verdict_reasons"] == ["related_variants"]


def test_indel_in_a_repeat_across_the_start_of_a_region(federation):
    reference_url = write_reference(federation.directory / "reference.fa", "chr1", "ACG" * 330 + "T" * 20 + "ACG" * 330)
    federation.service.register_resource("assemblies/GRCh38", {"reference_url": reference_url})
    federation.add_dataset(federation.write_vcf("P1", "P1", ["chr1 1009 . TT T . PASS . GT 0/1"]))
    federation.check_not_absent(region="chr1:1001-1200")
