"""Withdrawals in the first update of a summary that version 0.2 wrote."""

import subprocess

import pytest
from support.federation import format_snv, start_federation
from support.known_bugs import check_promise
from test_upgrade import NEEDS_PREVIOUS_RELEASE, PREVIOUS_BINARY

pytestmark = NEEDS_PREVIOUS_RELEASE
SUMMARIZE = ["summarize", "--manifest", "files.tsv", "--output", "summary"]
SHEET = ["--samples", "samples.tsv"]
# The samples and calls of the file of K, who is withdrawn.
OWN_FILES = [("K mother father", "0/1 0/0 0/0"), ("K", "0/1"), ("K", "./.")]


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.write_table("samples.tsv", "sample withdrawn", "K yes")
        yield federation


def write_previous_summary(federation, samples, calls):
    federation.write_vcf("own", samples, [format_snv(500, calls)])
    federation.write_vcf("cohort", "A B", [format_snv(100, "0/1 0/1")])
    federation.write_vcf("single", "C", [format_snv(100)])
    federation.write_table("files.tsv", "own.vcf.gz", "cohort.vcf.gz", "single.vcf.gz")
    subprocess.run([PREVIOUS_BINARY, *SUMMARIZE], cwd=federation.directory, check=True, capture_output=True)


def check_withdrawal(federation):
    federation.run_command(*SUMMARIZE, *SHEET)
    federation.add_dataset("--summary", "summary", *SHEET)
    assert federation.get_result(variant="chr1:500:A:G")["verdict"] == "absent"


@pytest.mark.parametrize("other_rows", [[], ["single.vcf.gz "]])
@pytest.mark.parametrize(("samples", "calls"), OWN_FILES)
def test_former_name_is_refused_after_a_new_prefix(federation, samples, calls, other_rows):
    write_previous_summary(federation, samples, calls)
    federation.write_table("files.tsv", "path sample_prefix", "own.vcf.gz lab_", "cohort.vcf.gz ", *other_rows)
    assert "now has another person" in federation.run_command(*SUMMARIZE, *SHEET, check=False).stderr
    federation.write_table("samples.tsv", "sample withdrawn", "lab_K yes")
    check_withdrawal(federation)


@pytest.mark.parametrize(("samples", "calls"), OWN_FILES)
def test_person_is_withdrawn_and_removed_beside_a_new_file(federation, samples, calls):
    write_previous_summary(federation, samples, calls)
    new_path = federation.write_vcf("new", "D", [format_snv(100)])
    federation.write_table("files.tsv", "cohort.vcf.gz", "single.vcf.gz", new_path)
    check_withdrawal(federation)
    assert "is up to date" in federation.run_command(*SUMMARIZE).stdout


def test_growing_cohort_can_erase_a_withdrawn_column_but_not_rename_it(federation):
    write_previous_summary(federation, "K M N", "0/1 0/0 0/0")
    federation.write_vcf("own", "X M N O", [format_snv(500, "0/1 0/0 0/0 0/0")])
    assert "now has another person" in federation.run_command(*SUMMARIZE, *SHEET, check=False).stderr
    federation.write_vcf("own", "M N O P", [format_snv(100, "0/1 0/0 0/0 0/0")])
    check_withdrawal(federation)


def test_unrecorded_person_of_a_removed_sites_only_file_has_a_remedy(federation):
    federation.write_vcf("own", "", ["chr1 500 . A G . PASS ."])
    federation.write_vcf("cohort", "A B", [format_snv(100, "0/1 0/1")])
    federation.write_table("files.tsv", "path person", "own.vcf.gz K", "cohort.vcf.gz ")
    subprocess.run([PREVIOUS_BINARY, *SUMMARIZE], cwd=federation.directory, check=True, capture_output=True)
    federation.write_table("files.tsv", "cohort.vcf.gz")
    assert "delete the line" in federation.run_command(*SUMMARIZE, *SHEET, check=False).stderr
    federation.write_table("samples.tsv", "sample withdrawn")
    check_withdrawal(federation)


@pytest.mark.parametrize("call", ["0/1", "./."])
def test_person_is_withdrawn_and_removed_beside_a_file_without_samples(federation, call):
    federation.write_vcf("own", "K", [format_snv(500, call)])
    federation.write_vcf("sites", "", ["chr1 100 . A G . PASS ."])
    federation.write_vcf("cohort", "A B", [format_snv(100, "0/1 0/1")])
    rows = ["path person", "sites.vcf.gz S", "cohort.vcf.gz "]
    federation.write_table("files.tsv", *rows, "own.vcf.gz ")
    subprocess.run([PREVIOUS_BINARY, *SUMMARIZE], cwd=federation.directory, check=True, capture_output=True)
    federation.write_table("files.tsv", *rows)
    check_withdrawal(federation)


@pytest.mark.known_bug(
    "count-45", "beside a file without samples, a renamed file that loses its samples goes unnoticed"
)
def test_renamed_file_that_loses_its_samples(federation):
    federation.write_vcf("own", "K", [format_snv(500)])
    federation.write_vcf("single", "C", [format_snv(100)])
    federation.write_vcf("sites", "", ["chr1 100 . A G . PASS ."])
    federation.write_vcf("cohort", "A B", [format_snv(100, "0/1 0/1")])
    rows = ["path person", "sites.vcf.gz S", "cohort.vcf.gz "]
    federation.write_table("files.tsv", *rows, "own.vcf.gz ", "single.vcf.gz ")
    subprocess.run([PREVIOUS_BINARY, *SUMMARIZE], cwd=federation.directory, check=True, capture_output=True)
    federation.write_vcf("own", "", ["chr1 500 . A G . PASS ."])
    federation.write_table("files.tsv", *rows, "own.vcf.gz X")
    message = federation.run_command(*SUMMARIZE, *SHEET, check=False).stderr
    check_promise("now has another person" in message, message)
