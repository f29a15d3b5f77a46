"""A withdrawal exempts the active dataset's files from the check for undeclared panels, and no other file."""

import pytest
from known_bugs.harness import format_snv, start_federation

SHEET_OPTIONS = ["--samples", "samples.tsv"]


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.write_table("samples.tsv", "sample withdrawn", "A yes")
        yield federation


@pytest.fixture(params=["files", "summary"])
def register_rows(request, federation):
    def register_rows(rows, *options, whole_genome=False):
        federation.write_table("files.tsv", "path targets_path", *(row if " " in row else f"{row} " for row in rows))
        source = ["--manifest", "files.tsv"]
        if request.param == "summary":
            federation.run_command("summarize", *source, "--output", "summary")
            source = ["--summary", "summary"]
        return federation.add_dataset(*source, "--replace", *options, whole_genome=whole_genome, check=False).stderr

    return register_rows


def write_genome(federation, name):
    return federation.write_vcf(name, name, map(format_snv, range(100, 200_000, 100)))


def write_panel(federation, name):
    return federation.write_vcf(name, name, [format_snv(100)])


def count_carriers(federation):
    return federation.get_result(variant="chr1:100:A:G")["carrier_count"]


def test_panel_that_replaces_a_genome_is_refused(federation, register_rows):
    names = [write_genome(federation, name) for name in "ABC"]
    register_rows(names)
    write_panel(federation, "C")
    assert "--whole-genome" in register_rows(names[1:])
    assert "--whole-genome" in register_rows(names, *SHEET_OPTIONS)


def test_panel_that_loses_its_targets_is_refused(federation, register_rows):
    federation.write_table("panel.bed", "chr1 0 1000")
    names = [write_panel(federation, name) for name in "AB"]
    register_rows([f"{name} panel.bed" for name in names])
    assert "--whole-genome" in register_rows(names, *SHEET_OPTIONS)
    assert count_carriers(federation) == 2


def test_withdrawal_from_sparse_files_can_add_a_genome_but_no_panel(federation, register_rows):
    names = [write_panel(federation, name) for name in "ABC"]
    register_rows(names, whole_genome=True)
    error = register_rows([*names, write_panel(federation, "D")], *SHEET_OPTIONS)
    assert "--whole-genome" in error and ("D.vcf.gz" in error or "file 4 " in error)
    assert "--whole-genome" not in register_rows([*names, write_genome(federation, "E")], *SHEET_OPTIONS)
    assert count_carriers(federation) == 3
    assert federation.get_result(variant="chr1:200:A:G")["carrier_count"] == 1
