"""Carriers whom an answer cannot count never look like 0 carriers."""

import pytest
from support.federation import format_snv
from support.simple_gene import format_record, get_verdict

CARRIER_FIELDS = ["carrier_count", "homozygous_count", "hemizygous_count", "filtered_carrier_count"]
CARRIER_FIELDS.append("off_target_carrier_count")


@pytest.mark.parametrize("is_sites_only", [False, True])
def test_every_count_of_carriers_is_null_beside_an_uncounted_hit(federation, is_sites_only):
    if is_sites_only:
        federation.add_dataset(federation.write_vcf("sites", "", ["chr1 1000 . A G . PASS ."]))
        [row] = federation.get_result(kind="records", region="chr1")["records"]
        assert [row[name] for name in CARRIER_FIELDS] == [None] * 5
    else:
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(1000, "1/1")]), "--max-detail=exists")
    names = [*CARRIER_FIELDS, "low_quality_carrier_count", "unknown_quality_carrier_count"]
    for result in (
        federation.get_result(variant="chr1:1000:A:G"),
        *federation.get_result(variants=["chr1:1000:A:G"])["variants"],
    ):
        assert (result["verdict"], [result[name] for name in names]) == ("present", [None] * 7)


def test_trusted_index_is_uncounted_in_a_region_without_its_hit(federation):
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(1000)]))
    federation.add_dataset(federation.write_vcf("P2", "P2", [format_snv(9000)]), "--trust-index", dataset_id="trusted")
    for kind, expected in (("count", ["trusted"]), ("records", ["trusted"]), ("exists", [])):
        assert federation.get_result(kind=kind, region="chr1:500-1500")["uncounted_datasets"] == expected
    assert federation.get_result(region="chr1:500-1500", site_detail="none")["uncounted_dataset_count"] == 1
    assert federation.get_result(variant="chr1:1000:A:G")["uncounted_datasets"] == []


def test_trusted_index_needs_the_dosage_for_a_hit(federation):
    records = [format_snv(1000), format_snv(9000, "1/1")]
    federation.add_dataset(federation.write_vcf("P1", "P1", records), "--trust-index")
    assert get_verdict(federation, region="chr1:500-1500", min_dosage=2) == ["unverified_datasets"]
    result = federation.get_result(region="chr1:8500-9500", min_dosage=2)
    assert (result["verdict"], result["carrier_count"]) == ("present", None)


@pytest.mark.parametrize("has_summary", [False, True])
def test_allele_across_a_pseudoautosomal_boundary_is_uncounted_in_its_regions(federation, has_summary):
    duplication = format_record((2_700_000, "N", "<DUP>"), "0/1 0/0", info="END=2900000", contig="chrY")
    records = [format_snv(position, "0/0 0/1", "chrX") for position in (100_000, 2_715_000)]
    name = federation.write_vcf("cohort", "P1 P2", [*records, duplication])
    if has_summary:
        federation.run_command("summarize", name)
    federation.add_dataset(name, *["--summaries"] * has_summary)
    for request, expected in (
        ({"region": "chrY:2710000-2720000"}, (1, ["lab"])),
        ({"region": "chrX:2710000-2712000"}, (None, ["lab"])),
        ({"region": "chrX:2710000-2720000", "filter": {"variant_types": ["SNV", "DUP"]}}, (1, ["lab"])),
        ({"region": "chrX:2710000-2720000", "filter": {"variant_types": ["SNV"]}}, (1, [])),
        ({"region": "chrX:90000-110000"}, (1, [])),
    ):
        result = federation.get_result(**request)
        assert (result["carrier_count"], result["uncounted_datasets"]) == expected, request
