"""Readers derive what a summary that version 0.2 wrote lacks, where its content allows."""

import shutil

import pytest
from support.federation import start_federation
from support.paths import FIXTURE_DIRECTORY

SUMMARY_SOURCE = ["--summary", "summary"]


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("version-3")) as federation:
        yield federation


def register_summary(federation, name, *withdrawn_people, source=SUMMARY_SOURCE):
    shutil.rmtree(federation.directory / "summary", ignore_errors=True)
    shutil.copytree(FIXTURE_DIRECTORY / "summaries-0.2" / name, federation.directory / "summary")
    federation.write_table("samples.tsv", "sample withdrawn", *(f"{person} yes" for person in withdrawn_people))
    federation.add_dataset(*source, "--replace", "--samples", "samples.tsv" if withdrawn_people else "none")


def collect_verdicts(federation, target, **request):
    kinds = ("exists", "count", "records")
    return {federation.get_result(kind=kind, target=target, **request)["verdict"] for kind in kinds}


@pytest.mark.parametrize(
    ("name", "source"),
    [("line-without-genotype", SUMMARY_SOURCE), ("shared-line", ["summary/cohort.vcf.gz", "--summaries"])],
)
def test_withdrawal_removes_line_without_genotype(federation, name, source):
    """P1 and P2 are genotyped at chr1:100, and share a line without GT at chr1:500."""
    for withdrawn_people, expected in [([], "present"), (["P1"], "inconclusive")]:
        register_summary(federation, name, *withdrawn_people, source=source)
        assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 2 - len(withdrawn_people)
        for target in ("chr1:500:A:G", "chr1:400-600"):
            assert collect_verdicts(federation, target) == {expected}, target


def test_two_spellings_are_one_row(federation):
    register_summary(federation, "two-spellings")
    assert len(federation.get_result(kind="records", region="chr1")["records"]) == 1


def test_person_with_both_spellings_counts_once(federation):
    """P1 is `0/1` for both spellings of a breakend from 1000 to 9000, and P2 `1/1` for one. All have one SNV."""
    register_summary(federation, "breakends")
    records = federation.get_result(kind="records", region="chr1")["records"]
    assert [(row["carrier_count"], row["allele_count"]) for row in records] == [(2, 3), (3, 3)]
    assert federation.get_result(region="chr1:900-30000")["allele_count"] == 6


def test_region_between_breakends_is_inconclusive_while_a_carrier_remains(federation):
    for withdrawn_people, expected in [([], "inconclusive"), (["P1"], "inconclusive"), (["P1", "P2"], "absent")]:
        register_summary(federation, "breakends", *withdrawn_people)
        assert collect_verdicts(federation, "chr1:5000-5100") == {expected}, withdrawn_people
        assert collect_verdicts(federation, "chr1:5000-5100", filter={"variant_types": ["SNV"]}) == {"absent"}
        assert collect_verdicts(federation, "chr1:9100-9200") == {"absent"}


def test_region_between_breakends_of_a_file_summary_is_inconclusive(federation):
    register_summary(federation, "junction", source=["summary/junction.vcf.gz", "--summaries"])
    assert collect_verdicts(federation, "chr1:5000-5100") == {"inconclusive"}


def test_withdrawn_person_hides_no_gap(federation):
    """P0 to P2 have 800 SNVs, and none from 100,000 to 900,000. W has 500 that are evenly spread."""
    for withdrawn_people, expected in [([], "absent"), (["W"], "inconclusive"), (["P0"], "absent")]:
        register_summary(federation, "sparse-files", *withdrawn_people)
        assert collect_verdicts(federation, "chr1:500001:A:G") == {expected}, withdrawn_people
        assert collect_verdicts(federation, "chr1:50001:A:G") == {"absent"}


def test_mate_without_a_record_is_not_absent(federation):
    """P1 has a breakend at chr1:1000 whose mate is chr2:5000, and a deletion at chr2:100."""
    register_summary(federation, "unpaired-mate")
    for region, expected in {"chr2:4900-5100": "inconclusive", "chr2:5001-5100": "absent"}.items():
        assert federation.get_result(region=region, filter={"variant_types": ["SV"]})["verdict"] == expected
