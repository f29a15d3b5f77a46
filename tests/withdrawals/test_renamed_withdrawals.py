"""A withdrawal holds after a renaming, an edit of the sheet, and the deletion or registration of a summary version."""

import pytest
from support.federation import format_snv, start_federation

SUMMARIZE = ["summarize", "--manifest", "files.tsv", "--output", "summary"]
SHEET = ["--samples", "samples.tsv"]
MISSING_ROW = "have no row in the sample sheet"


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.write_table("files.tsv", "cohort.vcf.gz")
        federation.write_table("samples.tsv", "sample withdrawn", "K yes", *(f"{name} no" for name in "DEFG"))
        write_cohort(federation, "A K B C")
        yield federation


def write_cohort(federation, samples):
    """The only carrier is K, whose new name is X."""
    calls = " ".join("0/1" if name in "KX" else "0/0" for name in samples.split())
    federation.write_vcf("cohort", samples, [format_snv(500, calls)])


def count_carriers(federation, *options, path="summary", check=True):
    federation.add_dataset("--summary", path, "--replace", *options, check=check)
    return federation.get_result(variant="chr1:500:A:G")["carrier_count"]


@pytest.mark.parametrize("samples", ["A X B C", "A B C X", "A B C D X", "A X B", "X D C B A", "D E X F G"])
def test_renamed_column_needs_a_row(federation, samples):
    federation.run_command(*SUMMARIZE, *SHEET)
    write_cohort(federation, samples)
    for options in (SHEET, [], ["--rebuild", *SHEET]):
        message = federation.run_command(*SUMMARIZE, *options, check=False).stderr
        assert MISSING_ROW in message
    assert f'count: 1; first: sample {samples.split().index("X") + 1} of file "cohort.vcf.gz"' in message
    with (federation.directory / "samples.tsv").open("a") as sheet:
        sheet.write("X\tyes\n")
    federation.run_command(*SUMMARIZE, *SHEET)
    assert count_carriers(federation, *SHEET) == 0


def test_registration_refuses_a_renamed_column_that_was_summarized_without_the_sheet(federation):
    federation.run_command(*SUMMARIZE)
    assert count_carriers(federation) == 1
    write_cohort(federation, "A B C D X")
    federation.run_command(*SUMMARIZE)
    assert MISSING_ROW in federation.add_dataset("--summary", "summary", *SHEET, check=False).stderr
    assert federation.get_result(variant="chr1:500:A:G")["carrier_count"] == 0


def test_withdrawn_person_who_is_renamed_in_one_of_two_files(federation):
    federation.write_table("files.tsv", "cohort.vcf.gz", federation.write_vcf("single", "K", [format_snv(500)]))
    for samples in ("A K", "A X"):
        write_cohort(federation, samples)
        federation.run_command(*SUMMARIZE, *SHEET, check=False)
        assert count_carriers(federation, *SHEET) == 0


def test_former_name_cannot_be_withdrawn_and_the_refusal_names_only_its_line(federation):
    for samples in ("A former1 B former2", "A X B"):
        write_cohort(federation, samples)
        federation.run_command(*SUMMARIZE)
    assert count_carriers(federation) == 1
    federation.write_table("samples.tsv", "sample withdrawn", "A no", "former1 yes", "B no", "former2 yes")
    for process in (
        federation.run_command(*SUMMARIZE, *SHEET, check=False),
        federation.add_dataset("--summary", "summary", *SHEET, check=False),
    ):
        assert "line 3, 5 is not in the dataset" in process.stderr
        assert "former" not in process.stderr
    federation.write_table("samples.tsv", "sample withdrawn", "X yes", "former2 erased", "unknown ERASED")
    federation.run_command(*SUMMARIZE, *SHEET)
    assert count_carriers(federation, *SHEET) == 0


@pytest.mark.parametrize("samples", ["A B C", "C B A", "A D B C", "A B C D E"])
def test_erased_column_can_stay_in_the_sheet(federation, samples):
    for release in ("A K B C", samples, f"{samples} F"):
        write_cohort(federation, release)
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


@pytest.mark.parametrize("options", [[], SHEET])
def test_older_version_and_source_files_keep_a_withdrawal_without_its_row(federation, options):
    federation.run_command(*SUMMARIZE)
    federation.run_command(*SUMMARIZE, *SHEET)
    assert count_carriers(federation, *options) == 0
    federation.write_table("samples.tsv", "sample withdrawn")
    assert count_carriers(federation, path="summary/00000001.fvs") == 0
    assert count_carriers(federation, "--samples", "none") == 0
    federation.add_dataset("cohort.vcf.gz")
    assert federation.get_result(variant="chr1:500:A:G")["carrier_count"] == 0


def test_source_files_keep_the_withdrawal_of_a_summary(federation):
    federation.run_command(*SUMMARIZE, *SHEET)
    assert count_carriers(federation) == 0
    federation.add_dataset("cohort.vcf.gz")
    assert federation.get_result(variant="chr1:500:A:G")["carrier_count"] == 0


def test_dataset_without_a_sheet_follows_the_sheet_of_its_summary(federation):
    for samples, row, expected in [("A K", "K yes", 0), ("A K D", "K ", 0), ("A K D", "K no", 1)]:
        write_cohort(federation, samples)
        federation.write_table("samples.tsv", "sample withdrawn", row, "D ")
        federation.run_command(*SUMMARIZE, *SHEET)
        assert count_carriers(federation) == expected
