"""Structural variants are covered, counted and related over their whole span, whichever caller wrote them."""

import pytest
from known_bugs.harness import format_snv, start_federation
from test_coverage import check_verdicts, register_source, write_sources


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        yield federation


def test_deletion_that_starts_before_the_targets_is_counted_like_its_row(federation):
    federation.write_table("panel.bed", "chr1 10000 10200", "chr1 55000 55200", "chr1 90000 90200")
    deletion, duplication = "chr1 10000 . A <DEL> . PASS END=20200", "chr1 90001 . A <DUP> . PASS END=90200"
    names = [
        federation.write_vcf(name, name, [f"{site} GT 0/1" for site in sites])
        for name, sites in {"A": [deletion, duplication], "B": [duplication]}.items()
    ]
    expected = {"sample_count": 2, "carrier_frequency": 0.5, "off_target_carrier_count": 0}
    for source in write_sources(federation, names):
        assert register_source(federation, source, targets="panel.bed").returncode == 0
        for variant in ("chr1:10000:A:<DEL> END=20200", "chr1:10000:A:<DEL>"):
            result = federation.get_result(variant=variant)
            for counts in (result, federation.get_result(kind="records", variant=variant)["records"][0]):
                assert {field: counts[field] for field in expected} == expected, (source, variant)
            assert result["uncovered_datasets"] == []
            assert federation.get_result(kind="exists", variant=variant)["sample_count"] == 2
            assert federation.get_result(variants=[variant], combine="any")["sample_count"] == 2
            assert federation.get_result(variant=variant, filter={"max_carrier_frequency": 0.01})["exists"] is None
        for end, verdict in {55000: "inconclusive", 55001: "absent"}.items():
            assert federation.get_result(variant=f"chr1:50000:A:<DEL> END={end}")["verdict"] == verdict


def test_record_after_the_stated_end_is_related(federation):
    records = [
        "chr1 12005 . A <INS> . PASS SVTYPE=INS;SVLEN=2000 GT 0/1",
        "chr1 32005 . A A. . PASS SVTYPE=BND GT 0/1",
    ]
    expected = {"chr1:10000:A:<DUP> END=12000": "inconclusive", "chr1:30000:A:<DEL> END=31905": "inconclusive"}
    expected["chr1:30000:A:<DEL> END=31904"] = "absent"
    check_verdicts(federation, [federation.write_vcf("A", "A", records)], expected)


def test_spanning_deletion_of_gatk_3_is_no_variant(federation):
    records = ["chr1 100 . ACGTAC A . PASS . GT 0/1 0/0", "chr1 103 . T G,<*:DEL> . PASS . GT 0/2 0/1"]
    names = [federation.write_vcf("cohort", "A B", records)]
    check_verdicts(federation, names, {"chr1:50000-90000": "inconclusive"}, filter={"variant_types": ["SV"]})
    assert federation.get_result(region="chr1:1-200")["allele_count"] == 2


@pytest.mark.parametrize(
    "site",
    ["<STR20> . PASS END=3030", "<CNV:TR> . PASS SVLEN=30", f"A{'CAG' * 20} . . TRID=HTT"],
    ids=["expansion_hunter", "vcf_4.4", "trgt"],
)
def test_repeat_genotyper_covers_no_deletion(federation, site):
    names = [federation.write_vcf("small", "A", [format_snv(100)])]
    names.append(federation.write_vcf("repeats", "A", [f"chr1 3000 . A {site} GT 0/1"]))
    expected = {"chr1:50000-90000": "inconclusive", "chr1:2000-4000": "present"}
    check_verdicts(federation, names, expected, filter={"variant_types": ["SV"]})
    assert federation.get_result(variant="chr1:200:A:G")["verdict"] == "absent"
