"""People without a call at a base are not reference, whoever else carries a variant there and however it is queried."""

import pytest
from support.beacon import query_variants
from support.federation import format_snv, start_federation
from support.hot_blocks import repeat_until_hot
from support.sources import register_source, write_sources
from test_region_start import COUNT_FIELDS

SAMPLE_OPTIONS = ["--samples", "samples.tsv", "--min-cohort-size=1", "--queryable-columns", "role"]


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.run_command("admin", "site", "set", "a", "--cache-ttl-s", 600)
        yield federation


def list_counts(result):
    return [result.get(field) for field in COUNT_FIELDS]


def test_uncalled_line_without_alternate_allele_beside_a_carrier_is_missing(federation):
    uncalled_records = [f"chr1 {position} . A . . . . GT:DP ./.:0 0/0:0" for position in (500, 602)]
    names = [
        federation.write_vcf("case", "A", [format_snv(100), format_snv(500), "chr1 600 . ACGT A . PASS . GT 0/1"]),
        federation.write_vcf("controls", "B C", [format_snv(100, "0/1 0/1"), *uncalled_records]),
        federation.write_vcf("unlisted", "D", [format_snv(100), "chr1 900 . AC A . PASS . GT 0/1"]),
    ]
    federation.write_table("samples.tsv", "sample role", "A case", "B control", "C control", "D case")
    expected, expected_controls = [1, 2, 1, 0.5], [0, 2, 0, None]

    def check_answers():
        for variant, region, variant_type in [
            ("chr1:500:A:G", "chr1:490-510", "SNV"),
            ("chr1:600:ACGT:A", "chr1:602-610", "INDEL"),
        ]:
            assert list_counts(federation.get_result(variant=variant)) == expected, (source, variant)
            groups = federation.get_result(variant=variant, group_by=["role"])["groups"]
            assert list(map(list_counts, groups)) == [[1, 0, 1, 0.5], expected_controls], (source, variant)
            controls = federation.get_result(variant=variant, people={"role": ["control"]})
            assert list_counts(controls) == expected_controls, (source, variant)
            for request in ({}, {"pass_only": True}, {"filter": {"variant_types": [variant_type]}}):
                rows = federation.get_result(kind="records", region=region, **request)["records"]
                assert list(map(list_counts, rows)) == [expected], (source, region, request)
            result = federation.get_result(kind="records", region=region, filter={"max_carrier_frequency": 0.3})
            assert not result["records"], (source, region)

    for source in write_sources(federation, names):
        assert register_source(federation, source, *SAMPLE_OPTIONS).returncode == 0
        repeat_until_hot(federation, check_answers, ["chr1:5-32800"])


def test_line_of_the_variant_overrides_a_line_without_alternate_allele(federation):
    records = [format_snv(100, "0/1 0/1 0/1"), "chr1 500 . A . . . . GT 0/0 0/0 ./."]
    records.append("chr1 500 . AC A . PASS . GT 1 ./. 0/0")
    federation.write_table("samples.tsv", "sample role", "A case", "B control", "C case")

    def check_answers():
        row = federation.get_result(kind="records", region="chr1:490-510")["records"][0]
        result = federation.get_result(variant="chr1:500:AC:A", group_by=["role"])
        for counts in (row, result):
            assert [*list_counts(counts), counts["allele_number"]] == [2, 1, 0, 0.5, 3], source
        controls = federation.get_result(variant="chr1:500:AC:A", people={"role": ["control"]})
        assert list_counts(controls) == list_counts(result["groups"][1]) == [0, 1, 0, None], source

    for source in write_sources(federation, [federation.write_vcf("cohort", "A B C", records)]):
        assert register_source(federation, source, *SAMPLE_OPTIONS).returncode == 0
        repeat_until_hot(federation, check_answers, ["chr1:5-32800"])


def check_beacon_wildcards(federation, names, expected_by_position):
    """The values are `exists` of the SNV A>T, or `None` if it is inconclusive."""

    def check_answers():
        for position, expected in expected_by_position.items():
            for alleles in ({"referenceBases": "A"}, {"referenceBases": "N"}, {}):
                for granularity in ("boolean", "count"):
                    parameters = {"referenceName": "1", "start": position - 1, "alternateBases": "T", **alleles}
                    response = query_variants(federation.service, requestedGranularity=granularity, **parameters)
                    actual = (
                        response["error"]["errorCode"] if "error" in response else response["responseSummary"]["exists"]
                    )
                    assert actual == (422 if expected is None else expected), (source, granularity, parameters)

    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        repeat_until_hot(federation, check_answers, ["chr1:5-32800"])


def test_beacon_wildcard_at_an_uncalled_line_of_another_allele(federation):
    records = [format_snv(100), *(format_snv(position, "./.") for position in (500, 600, 700, 800, 900))]
    other_records = [
        format_snv(100),
        format_snv(500, "./."),
        "chr1 600 . A AC . PASS . GT ./.",
        "chr1 700 . A . . . . GT ./.",
        format_snv(800, "0/0"),
    ]
    names = [federation.write_vcf("A", "A", records), federation.write_vcf("B", "B", other_records)]
    check_beacon_wildcards(federation, names, {500: None, 501: False, 600: None, 700: None, 800: False, 900: False})


def test_beacon_wildcard_has_a_witness_in_another_dataset(federation):
    records = [format_snv(100), "chr1 600 . A T . PASS . GT 0/0", "chr1 700 . A T . PASS . GT 0/1"]
    federation.add_dataset(federation.write_vcf("X", "X", records), dataset_id="other")
    records = [format_snv(100), *(f"chr1 {position} . AA . . . . GT ./." for position in (500, 600, 700))]
    names = [federation.write_vcf("A", "A", [*records, format_snv(800, "./.")])]
    check_beacon_wildcards(federation, names, dict.fromkeys([500, 501, 502, 600, 800], False) | {700: True})


def test_beacon_wildcard_at_a_called_base_beside_an_uncalled_indel(federation):
    records = [format_snv(100, "0/1 0/1"), "chr1 500 . A . . . . GT 0/0 ./.", "chr1 500 . AC A . PASS . GT ./. ./."]
    check_beacon_wildcards(federation, [federation.write_vcf("cohort", "A B", records)], {500: False})
