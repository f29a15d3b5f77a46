"""Numbers in the last column of a targets file, and notes in a manifest."""

import pytest
from known_bugs.harness import format_snv, start_federation


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("tables")) as federation:
        federation.write_vcf("panel", "P1", [format_snv(100)])
        yield federation


def register_targets(federation, lines, check=True):
    federation.write_table("targets.bed", *lines)
    return federation.add_dataset("panel.vcf.gz", "--targets", "targets.bed", whole_genome=False, check=check)


@pytest.mark.parametrize(("first", "second"), [("0", "0"), ("31", "0"), ("A 31", "B 0")])
def test_ambiguous_zero_is_refused_with_remedies(federation, first, second):
    lines = [f"chr1 0 200 {first}", f"chr1 2000 3000 {second}"]
    process = register_targets(federation, lines, check=False)
    assert process.returncode != 0 and "track type=bedGraph" in process.stderr
    register_targets(federation, ["track type=bedGraph", *lines, "chr1 5000 6000 9"])
    assert federation.get_result(variant="chr1-2550-A-G")["verdict"] == "inconclusive"
    register_targets(federation, [line.rpartition(" ")[0] for line in lines])
    assert federation.get_result(variant="chr1-2550-A-G")["verdict"] == "absent"


def test_declared_depths_that_are_all_zero_are_refused(federation):
    process = register_targets(federation, ["track type=bedGraph", "chr1 0 200 0"], check=False)
    assert process.returncode != 0 and "every depth is 0" in process.stderr


@pytest.mark.parametrize(("first", "second"), [("A 0.0", "B 0.0"), ("0", "1")])
def test_target_with_a_score_or_number_of_zero_is_covered(federation, first, second):
    register_targets(federation, [f"chr1 0 50 {first}", f"chr1 50 200 {second}"])
    assert federation.get_result(variant="chr1-20-A-G")["verdict"] == "absent"


def test_manifest_with_notes_is_refused_with_the_column(federation):
    federation.write_table("manifest.tsv", "path notes", "panel.vcf.gz rerun")
    process = federation.add_dataset("--manifest", "manifest.tsv", check=False)
    assert process.returncode != 0 and 'the column "notes", which is repeated or not one of path' in process.stderr
    federation.write_table("manifest.tsv", "path", "# rerun", "panel.vcf.gz")
    federation.add_dataset("--manifest", "manifest.tsv")
