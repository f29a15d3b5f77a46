"""Which sparse files of an updated summary a withdrawal exempts from the check for undeclared panels."""

import shutil

import pytest
from support.federation import start_federation
from support.paths import FIXTURE_DIRECTORY
from test_withdrawal_coverage import SHEET_OPTIONS, count_carriers, write_joint_file, write_panel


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
