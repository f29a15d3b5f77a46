"""The coverage after a withdrawal, and the check for undeclared panels beside one."""

import shutil

import pytest
from support.federation import format_snv, start_federation
from support.paths import FIXTURE_DIRECTORY

SHEET_OPTIONS = ["--samples", "samples.tsv"]


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.write_table("samples.tsv", "sample withdrawn", "A yes", "D no", "E no")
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
    assert count_carriers(federation) == 1


def test_withdrawal_from_sparse_files_can_add_a_genome_but_no_panel(federation, register_rows):
    names = [write_panel(federation, name) for name in "ABC"]
    register_rows(names, whole_genome=True)
    error = register_rows([*names, write_panel(federation, "D")], *SHEET_OPTIONS)
    assert "--whole-genome" in error and ("D.vcf.gz" in error or "file 4 " in error)
    assert "--whole-genome" not in register_rows([*names, write_genome(federation, "E")], *SHEET_OPTIONS)
    assert count_carriers(federation) == 3
    assert federation.get_result(variant="chr1:200:A:G")["carrier_count"] == 1


def test_genome_beside_sparse_files_cannot_become_a_panel(federation, register_rows):
    names = [write_panel(federation, "A"), write_panel(federation, "B"), write_genome(federation, "C")]
    register_rows(names, whole_genome=True)
    write_panel(federation, "C")
    assert "--whole-genome" in register_rows(names, *SHEET_OPTIONS)


def test_sparse_file_that_loses_a_column_is_checked_after_the_withdrawal(federation, register_rows):
    register_rows([write_joint_file(federation, "panel", "A B C D", [100])], whole_genome=True)
    names = [write_joint_file(federation, "rewritten", "B C", [100])]
    assert "--whole-genome" in register_rows(names, *SHEET_OPTIONS)
    assert count_carriers(federation) == 3
    assert "error" not in register_rows(names, *SHEET_OPTIONS, whole_genome=True)
    assert count_carriers(federation) == 2


def write_joint_file(federation, name, samples, positions):
    calls = " ".join("0/1" for _ in samples.split())
    return federation.write_vcf(name, samples, [format_snv(position, calls) for position in positions])


@pytest.mark.parametrize("rewritten_name", ["genome", "panel"])
def test_column_can_be_erased_from_one_of_two_joint_files(federation, register_rows, rewritten_name):
    """The genome of E goes beyond the joint one, so only the joint files' own gap leaves their people out there."""
    positions = {"genome": range(100, 200_000, 100), "panel": [150]}
    names = [write_joint_file(federation, name, "A B C D", positions[name]) for name in positions]
    names.append(write_joint_file(federation, "E", "E", range(100, 600_000, 100)))
    assert "error" not in register_rows(names)
    for name in positions:
        write_joint_file(federation, name, "B C D" if name == rewritten_name else "A B C D", positions[name])
    assert "--whole-genome" in register_rows(names)
    for whole_genome in (False, True):
        error = register_rows(names, *SHEET_OPTIONS, whole_genome=whole_genome)
        assert count_carriers(federation) == 4
        assert federation.get_result(variant="chr1:500001:A:G")["sample_count"] == 1
    assert "error" not in error


def test_rewritten_file_of_an_old_summary_is_checked(federation):
    """The summary has the genomes `A.vcf.gz` and `B.vcf.gz`, with an SNV in every 100 bases up to 200,000."""
    shutil.copytree(FIXTURE_DIRECTORY / "summaries-0.2" / "two-genomes", federation.directory / "summary")
    federation.add_dataset("--summary", "summary", whole_genome=False)
    for write_file, is_refused in [(write_panel, True), (write_panel, True), (write_genome, False)]:
        federation.write_table("files.tsv", write_genome(federation, "A"), write_file(federation, "B"))
        federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
        process = federation.add_dataset("--summary", "summary", *SHEET_OPTIONS, whole_genome=False, check=False)
        assert (process.returncode != 0, "--whole-genome" in process.stderr) == (is_refused, is_refused)


def test_old_summary_whose_genomes_all_become_panels_is_refused(federation):
    shutil.copytree(FIXTURE_DIRECTORY / "summaries-0.2" / "two-genomes", federation.directory / "summary")
    federation.add_dataset("--summary", "summary", whole_genome=False)
    federation.write_table("files.tsv", *(write_panel(federation, name) for name in "AB"))
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    process = federation.add_dataset("--summary", "summary", *SHEET_OPTIONS, whole_genome=False, check=False)
    assert process.returncode != 0 and "--whole-genome" in process.stderr
    assert count_carriers(federation) == 1


def test_panel_that_replaces_an_old_summary_in_a_new_directory_is_refused(federation):
    shutil.copytree(FIXTURE_DIRECTORY / "summaries-0.2" / "two-genomes", federation.directory / "old")
    federation.add_dataset("--summary", "old", whole_genome=False)
    names = [write_genome(federation, "A"), write_panel(federation, "B"), write_genome(federation, "D")]
    federation.run_command("summarize", "--manifest", federation.write_table("files.tsv", *names), "--output", "new")
    process = federation.add_dataset("--summary", "new", *SHEET_OPTIONS, whole_genome=False, check=False)
    assert process.returncode != 0 and "--whole-genome" in process.stderr
    assert count_carriers(federation) == 1
    assert federation.get_result(variant="chr1:100050:A:G")["verdict"] == "inconclusive"


@pytest.mark.parametrize("person", ["W", "A"])
def test_withdrawal_does_not_change_the_profile_of_an_empty_file(federation, register_rows, person):
    """Only the small file of W has the header of the empty file of B."""
    header = [f'##INFO=<ID={key},Number=1,Type=String,Description="">' for key in ("SVTYPE", "ANN")]
    names = [
        federation.write_vcf("A", "A", [format_snv(100), format_snv(100, contig="chr2")]),
        federation.write_vcf("B", "B", [], header),
        federation.write_vcf("C", "C", ["chr1 5000 . N <DEL> . . SVTYPE=DEL;END=9000 GT 0/1"], ["##source=Other"]),
        federation.write_vcf("D", "D", []),
        federation.write_vcf("W", "W", [format_snv(100)], header),
    ]
    federation.write_table("panel.bed", "chr1 0 100000", "chr2 0 100000")
    federation.write_table("samples.tsv", "sample role withdrawn", "B case no", f"{person} other yes")
    assert "error" not in register_rows(
        names, "--targets", "panel.bed", *SHEET_OPTIONS, "--min-cohort-size=1", "--queryable-columns", "role"
    )
    for variant in ("chr1:600:A:G", "chr2:600:A:G"):
        assert federation.get_result(variant=variant, people={"role": ["case"]})["verdict"] == "absent"
        assert federation.get_result(variant=variant)["unlisted_sample_count"] == 3


def collect_counts(federation):
    """Returns what each kind of query counts inside and outside the gap from 100,000 to 900,000."""
    fields = ("verdict", "sample_count", "called_sample_count", "carrier_count", "allele_number", "records")
    targets = ["chr1:500001:A:G", "chr1:500250:A:G", "chr1:500001-500100", "chr1:500001-501000", "chr1:100:A:G", "chr1"]
    requests = [{"kind": kind, "target": target} for kind in ("exists", "count", "records") for target in targets]
    requests.append({"variants": ["chr1:500250:A:G", "chr1:500001:A:G"], "combine": "any"})
    results = [federation.get_result(**request) for request in requests]
    return [{field: result.get(field) for field in fields} for result in results]


def test_sparse_files_beside_a_dense_one_do_not_count_in_their_gap(federation, register_rows):
    """All files have the same stored gaps, because the records of B, C and D end at the same position."""
    positions = [*range(100, 100_000, 250), *range(900_000, 1_000_000, 250)]
    names = [federation.write_vcf(name, name, map(format_snv, positions)) for name in "BC"]
    indels = [f"chr1 {position} . AC A . PASS . GT 0/1" for position in range(250, 100_000, 500)]
    names.append(federation.write_vcf("D", "D", [*indels, *map(format_snv, range(100_250, 1_000_000, 500))]))
    names.append(federation.write_vcf("A", "A", map(format_snv, range(150, 1_000_000, 2000))))
    federation.add_dataset(*names, *SHEET_OPTIONS)
    expected = collect_counts(federation)
    register_rows(names, *SHEET_OPTIONS, whole_genome=True)
    assert federation.get_result(variant="chr1:500001:A:G")["sample_count"] == 1
    assert collect_counts(federation) == expected


@pytest.mark.parametrize("has_gvcf", [False, True])
def test_withdrawn_genome_hides_no_gap_of_dense_files(federation, register_rows, has_gvcf):
    """The gap has under 1,000 mean distances of one file's records, and over 1,000 of all files' records."""
    positions = [*range(100, 1_000_000, 700), *range(1_400_000, 3_000_000, 700)]
    names = [federation.write_vcf(name, name, map(format_snv, positions)) for name in "BCDE"]
    names.append(federation.write_vcf("A", "A", map(format_snv, range(100, 3_000_000, 700))))
    if has_gvcf:
        names.append(federation.write_vcf("G", "G", ["chr1 1 . A <NON_REF> . . END=5000 GT:DP 0/0:9"]))
    for options, expected in [([], ("absent", 5 + has_gvcf)), (SHEET_OPTIONS, ("inconclusive", 0))]:
        register_rows(names, *options, whole_genome=True)
        result = federation.get_result(variant="chr1:1200001:A:G")
        assert (result["verdict"], result["sample_count"]) == expected


def test_panel_whose_person_loses_a_genome_is_refused(federation, register_rows):
    names = [federation.write_vcf("panel", "C", [format_snv(100)]), *(write_genome(federation, name) for name in "ABC")]
    assert "error" not in register_rows(names)
    error = register_rows(names[:-1], *SHEET_OPTIONS)
    assert "--whole-genome" in error and "are in force" in error
    assert count_carriers(federation) == 2


@pytest.mark.parametrize("has_gvcf", [False, True])
def test_withdrawal_of_a_refused_registration_opens_the_same_gaps(federation, register_rows, has_gvcf):
    positions = [*range(100, 100_000, 250), *range(900_000, 1_000_000, 250)]
    names = [federation.write_vcf(name, name, map(format_snv, positions)) for name in "BCD"]
    names.append(federation.write_vcf("A", "A", map(format_snv, range(150, 1_000_000, 2000))))
    if has_gvcf:
        names.append(federation.write_vcf("G", "G", ["chr1 1 . A <NON_REF> . . END=5000 GT:DP 0/0:9"]))
    register_rows(names, whole_genome=True)
    assert federation.get_result(variant="chr1:500001:A:G")["verdict"] == "absent"
    assert federation.is_refused("missing.vcf.gz", *SHEET_OPTIONS)
    counts = collect_counts(federation)
    assert federation.get_result(variant="chr1:500001:A:G")["verdict"] == "inconclusive"
    assert "error" not in register_rows(names, *SHEET_OPTIONS, whole_genome=True)
    assert counts == collect_counts(federation)
