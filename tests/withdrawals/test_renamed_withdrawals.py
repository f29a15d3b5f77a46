"""An update of a summary keeps a withdrawal after a renaming, and after the deletion of a version."""

import pytest
from support.federation import format_snv, start_federation

SUMMARIZE = ["summarize", "--manifest", "files.tsv", "--output", "summary"]
SHEET = ["--samples", "samples.tsv"]


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.write_table("files.tsv", "cohort.vcf.gz")
        federation.write_table("samples.tsv", "sample withdrawn", "K yes")
        write_cohort(federation, "A K B C")
        yield federation


def write_cohort(federation, samples):
    """The only carrier is K, whose new name is X."""
    calls = " ".join("0/1" if name in "KX" else "0/0" for name in samples.split())
    federation.write_vcf("cohort", samples, [format_snv(500, calls)])


def count_carriers(federation, *options):
    federation.add_dataset("--summary", "summary", *options)
    return federation.get_result(variant="chr1:500:A:G")["carrier_count"]


@pytest.mark.parametrize("samples", ["A X B C", "A B C X", "A X B C D", "A X B", "X D C B A", "D E X F G"])
def test_former_name_of_a_renamed_column_is_refused(federation, samples):
    federation.run_command(*SUMMARIZE, *SHEET)
    write_cohort(federation, samples)
    for options in (SHEET, [], ["--rebuild", *SHEET]):
        assert "now has another person" in federation.run_command(*SUMMARIZE, *options, check=False).stderr
    federation.write_table("renamed.tsv", "sample withdrawn", "X yes")
    federation.run_command(*SUMMARIZE, "--samples", "renamed.tsv")
    assert "now has another person" in federation.add_dataset("--summary", "summary", *SHEET, check=False).stderr
    assert count_carriers(federation, "--samples", "renamed.tsv") == 0


@pytest.mark.parametrize("samples", ["A B C", "C B A", "A B C D E"])
def test_erased_column_can_stay_in_the_sheet(federation, samples):
    for release in ("A K B C", samples, f"{samples} F"):
        write_cohort(federation, release)
        federation.run_command(*SUMMARIZE, *SHEET)
        assert count_carriers(federation, *SHEET) == 0


def test_replaced_column_is_accepted_without_its_line(federation):
    federation.run_command(*SUMMARIZE, *SHEET)
    assert count_carriers(federation, *SHEET) == 0
    write_cohort(federation, "A D B C")
    assert "delete its line" in federation.run_command(*SUMMARIZE, *SHEET, check=False).stderr
    federation.write_table("samples.tsv", "sample withdrawn")
    federation.run_command(*SUMMARIZE, *SHEET)
    assert count_carriers(federation, *SHEET) == 0


def test_update_needs_a_sheet_after_the_newest_version_is_deleted(federation):
    federation.run_command(*SUMMARIZE)
    federation.run_command(*SUMMARIZE, *SHEET)
    (federation.directory / "summary/00000002.fvs").unlink()
    for options in ([], ["--rebuild"]):
        process = federation.run_command(*SUMMARIZE, *options, check=False)
        assert "pass --samples" in process.stderr, f"carrier_count {count_carriers(federation)}"
    federation.run_command(*SUMMARIZE, *SHEET)
    federation.run_command(*SUMMARIZE)
    assert count_carriers(federation) == 0


def test_refusals_name_the_lines_of_the_sheet(federation):
    for samples in ("K A dropped1 dropped2 dropped3", "K A B", "K A B C"):
        write_cohort(federation, samples)
        federation.run_command(*SUMMARIZE)
    federation.write_table("samples.tsv", "sample withdrawn", "K yes", "dropped3 yes", "dropped2 no", "dropped1 yes")
    for process in (
        federation.run_command(*SUMMARIZE, *SHEET, check=False),
        federation.add_dataset("--summary", "summary", *SHEET, check=False),
    ):
        assert "line 3, 5 of the sample sheet" in process.stderr
        assert "dropped" not in process.stderr
    federation.write_table("copy.tsv", "sample withdrawn", "K yes", "dropped2 no")
    assert count_carriers(federation, "--samples", "copy.tsv") == 0


def test_remedy_keeps_the_withdrawal_in_an_older_version(federation):
    federation.run_command(*SUMMARIZE)
    assert count_carriers(federation, *SHEET) == 0
    write_cohort(federation, "A D B C")
    message = federation.run_command(*SUMMARIZE, *SHEET, check=False).stderr
    assert "copy of the sheet" in message
    assert "an older version only with the original sheet" in message
    federation.write_table("copy.tsv", "sample withdrawn")
    federation.run_command(*SUMMARIZE, "--samples", "copy.tsv")
    for version, sheet in [("00000001", "samples.tsv"), ("00000002", "copy.tsv")]:
        federation.add_dataset("--summary", f"summary/{version}.fvs", "--samples", sheet)
        assert federation.get_result(variant="chr1:500:A:G")["carrier_count"] == 0
