"""Which sparse files of an updated summary a withdrawal exempts from the check for undeclared panels."""

import shutil
import subprocess

import pytest
from support.federation import start_federation
from support.paths import FIXTURE_DIRECTORY
from test_upgrade import NEEDS_PREVIOUS_RELEASE, PREVIOUS_BINARY
from test_withdrawal_coverage import SHEET_OPTIONS, count_carriers, write_genome, write_joint_file, write_panel


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.write_table("samples.tsv", "sample withdrawn", "A yes")
        yield federation


def test_old_summary_whose_genomes_all_become_panels_is_refused(federation):
    shutil.copytree(FIXTURE_DIRECTORY / "summaries-0.2" / "two-genomes", federation.directory / "summary")
    federation.add_dataset("--summary", "summary", whole_genome=False)
    federation.write_table("files.tsv", *(write_panel(federation, name) for name in "AB"))
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    process = federation.add_dataset("--summary", "summary", *SHEET_OPTIONS, whole_genome=False, check=False)
    assert process.returncode != 0 and "--whole-genome" in process.stderr
    assert count_carriers(federation) == 2


def test_column_can_be_erased_from_the_only_genome(federation):
    federation.write_table("files.tsv", "genome.vcf.gz", write_joint_file(federation, "panel", "B C D A", [150]))
    for samples, options in [("B C D A", []), ("B C D", SHEET_OPTIONS)]:
        write_joint_file(federation, "genome", samples, range(100, 200_000, 100))
        federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
        federation.add_dataset("--summary", "summary", "--replace", *options, whole_genome=False)
    assert count_carriers(federation) == 3


def write_sites_only_file(federation, name, positions):
    return federation.write_vcf(name, "", [f"chr1 {position} . A G . PASS ." for position in positions])


def register_old_sites_only_files(federation, positions):
    """Registers a summary of 0.2 with three genomes and the sites-only files of A and B. Returns the manifest."""
    rows = ["path person", *(f"{write_genome(federation, name)} {name}" for name in "ABC")]
    rows += [f"{write_sites_only_file(federation, f'{name}-sites', positions[name])} {name}" for name in "BA"]
    federation.write_table("files.tsv", *rows)
    command = [PREVIOUS_BINARY, "summarize", "--manifest", "files.tsv", "--output", "summary"]
    subprocess.run(command, cwd=federation.directory, check=True)
    federation.add_dataset("--summary", "summary", whole_genome=False)
    return rows


@NEEDS_PREVIOUS_RELEASE
@pytest.mark.parametrize("is_file_removed", [True, False])
def test_withdrawal_can_drop_a_sites_only_file_of_an_old_summary(federation, is_file_removed):
    rows = register_old_sites_only_files(federation, {"A": range(150, 200_000, 100), "B": [270]})
    assert federation.get_result(variant="chr1:150:A:G")["verdict"] == "present"
    federation.write_table("files.tsv", *(rows[:-1] if is_file_removed else rows))
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary", *SHEET_OPTIONS)
    federation.add_dataset("--summary", "summary", *SHEET_OPTIONS, whole_genome=False)
    verdicts = [federation.get_result(variant=f"chr1:{position}:A:G")["verdict"] for position in (150, 270)]
    assert (verdicts, count_carriers(federation)) == (["absent", "present"], 2)


@NEEDS_PREVIOUS_RELEASE
def test_sites_only_files_of_an_old_summary_cannot_become_panels(federation):
    register_old_sites_only_files(federation, {"A": range(150, 200_000, 100), "B": range(170, 200_000, 100)})
    for name in ("A-sites", "B-sites"):
        write_sites_only_file(federation, name, [170])
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    federation.write_table("samples.tsv", "sample withdrawn", "C yes")
    process = federation.add_dataset("--summary", "summary", *SHEET_OPTIONS, whole_genome=False, check=False)
    assert process.returncode != 0 and "--whole-genome" in process.stderr, process.stderr
