"""A dataset's summary that version 0.2 wrote keeps its carriers, and never supports "absent"."""

import shutil

import pytest
from support.federation import start_federation
from support.known_bugs import check_promise
from support.paths import FIXTURE_DIRECTORY

SUMMARY_SOURCE = ["--summary", "summary"]


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("old-summaries")) as federation:
        yield federation


def register_summary(federation, name, *withdrawn_people, source=SUMMARY_SOURCE):
    federation.run_command("dataset", "remove", "lab", check=False)
    shutil.rmtree(federation.directory / "summary", ignore_errors=True)
    shutil.copytree(FIXTURE_DIRECTORY / "summaries-0.2" / name, federation.directory / "summary")
    federation.write_table("samples.tsv", "sample withdrawn", *(f"{person} yes" for person in withdrawn_people))
    federation.add_dataset(*source, "--samples", "samples.tsv" if withdrawn_people else "none")


def collect_verdicts(federation, target, **request):
    kinds = ("exists", "count", "records")
    return {federation.get_result(kind=kind, target=target, **request)["verdict"] for kind in kinds}


@pytest.mark.parametrize(
    ("name", "withdrawn_people", "target"),
    [
        # P1 is `0/1`, and P2 is `0/0` with DP 0.
        ("call-without-reads", ["P1"], "chr1:100:A:G"),
        ("missing-indel-file", [], "chr1:100001-100011"),
        ("breakends", [], "chr1:5000-5100"),
        ("unpaired-mate", [], "chr2:4900-5100"),
        # Only W has records from 100,000 to 900,000.
        ("sparse-files", ["W"], "chr1:500001:A:G"),
        # Only A has a file of small variants.
        ("empty-structural-file", ["A"], "chr1:60:A:G"),
        ("short-structural-calls", ["A"], "chr1:60:A:G"),
    ],
)
def test_miss_is_inconclusive(federation, name, withdrawn_people, target):
    register_summary(federation, name, *withdrawn_people)
    assert collect_verdicts(federation, target) == {"inconclusive"}
    result = federation.get_result(target=target)
    assert result["unverified_datasets"] == ["lab"] and "unverified_datasets" in result["verdict_reasons"]


@pytest.mark.parametrize(
    ("name", "source"),
    [
        ("line-without-genotype", SUMMARY_SOURCE),
        ("sites-only-file", SUMMARY_SOURCE),
        ("shared-line", ["summary/cohort.vcf.gz", "--summaries"]),
    ],
)
def test_withdrawal_removes_evidence_without_genotypes(federation, name, source):
    """P1 and P2 are genotyped at chr1:100. A line without GT at chr1:500 can be that of P1."""
    for withdrawn_people, expected in [([], "present"), (["P1"], "inconclusive")]:
        register_summary(federation, name, *withdrawn_people, source=source)
        assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 2 - len(withdrawn_people)
        for target in ("chr1:500:A:G", "chr1:400-600"):
            assert collect_verdicts(federation, target) == {expected}, target


def test_summary_of_one_file_is_ignored(federation):
    register_summary(federation, "junction", source=["summary/junction.vcf.gz", "--summaries"])
    (federation.directory / "summary/junction.vcf.gz.fvs").unlink()
    result = federation.get_result(region="chr1:5000-5100")
    assert result["verdict_reasons"] == ["related_variants"] and "unverified_datasets" not in result


@pytest.mark.known_bug("count-16", "a summary of 0.2 counts a call without reads in a frequency")
def test_call_without_reads_is_in_no_frequency(federation):
    register_summary(federation, "call-without-reads")
    frequency = federation.get_result(variant="chr1:100:A:G")["carrier_frequency"]
    check_promise(frequency is None, frequency)
