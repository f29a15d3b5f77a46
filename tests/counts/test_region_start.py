"""An answer depends on the lines before and at its target's first base, whichever source or cache answers."""

import pytest
from support.federation import format_snv, start_federation
from support.hot_blocks import repeat_until_hot
from support.sources import register_source, write_sources

COUNT_FIELDS = ["called_sample_count", "missing_sample_count", "unlisted_sample_count", "carrier_frequency"]


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.run_command("admin", "site", "set", "a", "--cache-ttl-s", 600)
        yield federation


def check_rows_equal_lookups(federation, names, regions):
    """The first row of each of `regions` has one missing person."""

    def check_answers():
        for region in regions:
            row = federation.get_result(kind="records", region=region)["records"][0]
            result = federation.get_result(variant="chr1:{position}:{ref}:{alt}".format(**row))
            assert [row[field] for field in COUNT_FIELDS] == [result[field] for field in COUNT_FIELDS], (source, region)
            assert row["missing_sample_count"] == 1

    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        repeat_until_hot(federation, check_answers, ["chr1:5-32800"])


@pytest.mark.parametrize("has_blocks", [False, True])
def test_row_that_starts_before_its_region_at_an_uncalled_base(federation, has_blocks):
    alleles = {498: "ACGT A", 5000: f"{'A' * 900} {'C' * 900}", 32_767: "ACGTC A"}
    records = [f"chr1 {position} . {pair} . PASS . GT 0/1" for position, pair in alleles.items()]
    federation.add_dataset(federation.write_vcf("P", "P", records), dataset_id="other")
    records = [
        format_snv(100),
        *(f"chr1 {position + 1} . A . . . . GT ./." for position in alleles),
        format_snv(90_000),
    ]
    names = [federation.write_vcf("A", "A", records)]
    if has_blocks:
        names.append(federation.write_vcf("G", "G", [format_snv(10), "chr1 11 . A <NON_REF> . PASS END=50000 GT 0/0"]))
    check_rows_equal_lookups(
        federation, names, ["chr1:500-600", "chr1:5890-5990", "chr1:32769-32800", "chr1:32770-32800"]
    )


def test_row_inside_an_uncalled_line_across_the_start_of_a_hot_block(federation):
    records = {"A": f"chr1 32767 . {'A' * 10} . . PASS . GT ./.", "G": "chr1 11 . A <NON_REF> . PASS END=50000 GT 0/0"}
    names = [federation.write_vcf(name, name, [format_snv(10), record]) for name, record in records.items()]
    federation.add_dataset(federation.write_vcf("X", "X", [format_snv(32_772)]), dataset_id="other")
    check_rows_equal_lookups(federation, names, ["chr1:32747-32787"])


def test_uncalled_line_that_starts_in_an_earlier_region(federation):
    names = [federation.write_vcf("A", "A", [format_snv(10), f"chr1 500 . {'A' * 30} . . PASS . GT ./."])]
    federation.add_dataset(federation.write_vcf("X", "X", [format_snv(520)]), dataset_id="other")
    regions = ["chr1:500-505", "chr1:515-525"]
    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        assert federation.get_result(kind="records", regions=regions)["records"][0]["missing_sample_count"] == 1, source
        for kind in ("exists", "count", "records"):
            assert federation.get_result(kind=kind, regions=regions, datasets=["lab"])["verdict"] == "inconclusive", (
                source
            )


def test_other_alternate_allele_at_an_uncalled_base(federation):
    calls = {100: "0/1 0/0", 500: "./. ./.", 600: "./. 0/1", 700: "./. ./."}
    records = [*(format_snv(*entry) for entry in calls.items()), "chr1 700 . A C . PASS . GT 0/1 ./."]
    federation.write_table("samples.tsv", "sample role", "A case", "B control")
    cases = [
        ("chr1:500:A:T", None, "inconclusive"),
        ("chr1:500:A:AT", None, "inconclusive"),
        ("chr1:501:A:T", None, "absent"),
        ("chr1:600:A:T", None, "absent"),
        ("chr1:600:A:T", "case", "inconclusive"),
        ("chr1:600:A:T", "control", "absent"),
        ("chr1:700:A:T", None, "inconclusive"),
        ("chr1:700:A:T", "control", "inconclusive"),
    ]

    def check_answers():
        for variant, role, expected in cases:
            request = {"people": {"role": [role]}} if role else {}
            for kind in ("exists", "count", "records"):
                result = federation.get_result(kind=kind, variant=variant, **request)
                assert result["verdict"] == expected, (source, kind, variant, role)
            result = federation.get_result(variants=[variant, "chr1:900:A:T"], combine="any", **request)
            assert result["verdict"] == expected, (source, variant, role)
        result = federation.get_result(variants=["chr1:100:A:G", "chr1:500:A:T"], combine="all")
        assert result["verdict"] == "inconclusive", source

    for source in write_sources(federation, [federation.write_vcf("cohort", "A B", records)]):
        assert (
            register_source(
                federation, source, "--samples", "samples.tsv", "--min-cohort-size=1", "--queryable-columns", "role"
            ).returncode
            == 0
        )
        repeat_until_hot(federation, check_answers, ["chr1:90-110"])


def test_person_without_a_line_at_an_uncalled_base_is_reference(federation):
    names = [
        federation.write_vcf("A", "A", [format_snv(100), format_snv(500, "./."), format_snv(600, "./.")]),
        federation.write_vcf("B", "B", [format_snv(100), "chr1 600 . A C . PASS . GT ./."]),
    ]
    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        verdicts = [federation.get_result(variant=f"chr1:{position}:A:T")["verdict"] for position in (500, 600)]
        assert verdicts == ["absent", "inconclusive"], source
