"""Numbers in the last column of a targets file, and notes in a manifest."""

import pytest
from support.federation import format_snv, start_federation


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("tables")) as federation:
        federation.write_vcf("panel", "P1", [format_snv(100)])
        yield federation


def register_targets(federation, lines, check=True, targets_format="none"):
    federation.write_table("targets.bed", *lines)
    options = ["--targets", "targets.bed", "--targets-format", targets_format]
    return federation.add_dataset("panel.vcf.gz", *options, whole_genome=False, check=check)


@pytest.mark.parametrize(("first", "second"), [("0", "0"), ("31", "0"), ("A 31", "B 0")])
def test_zero_needs_a_format_without_a_track_line(federation, first, second):
    lines = [f"chr1 0 200 {first}", f"chr1 2000 3000 {second}"]
    assert "targets_format" in register_targets(federation, lines, check=False).stderr
    register_targets(federation, lines, targets_format="intervals")
    assert federation.get_result(variant="chr1-2550-A-G")["verdict"] == "absent"
    register_targets(federation, ["track type=bedGraph", *lines, "chr1 5000 6000 9"])
    assert federation.get_result(variant="chr1-2550-A-G")["verdict"] == "inconclusive"
    register_targets(federation, [line.rpartition(" ")[0] for line in lines])
    assert federation.get_result(variant="chr1-2550-A-G")["verdict"] == "absent"


@pytest.mark.parametrize(
    "lines", [["track type=bedGraph", "chr1 0 200 0"], ["chrom start end name mean_depth", "chr1 0 200 A 0.0"]]
)
def test_declared_depths_that_are_all_zero_are_refused(federation, lines):
    process = register_targets(federation, lines, check=False)
    assert process.returncode != 0 and "every depth is 0" in process.stderr


@pytest.mark.parametrize("has_summary", [False, True])
@pytest.mark.parametrize("has_file_targets", [False, True])
@pytest.mark.parametrize("last_columns", ["NO_COVERAGE", None])
def test_targets_without_a_covered_locus_do_not_block_a_withdrawal(
    federation, tmp_path, has_summary, has_file_targets, last_columns
):
    name, positions = tmp_path.name, range(100, 2000, 50)
    paths = [federation.write_vcf(f"{name}-{person}", person, map(format_snv, positions)) for person in "ABC"]
    rows = ["path targets_path", *(f"{path} depths.bed" for path in paths)] if has_file_targets else paths
    federation.write_table("files.tsv", *rows)
    options = ["--samples", "samples.tsv", *([] if has_file_targets else ["--targets", "depths.bed"])]

    def register_withdrawals(people):
        federation.write_table("samples.tsv", "sample withdrawn", *(f"{person} {person in people}" for person in "ABC"))
        source, messages = ["--manifest", "files.tsv"], ""
        if has_summary:
            process = federation.run_command("summarize", *source, "--output", name, *options[:2], check=False)
            source, messages = ["--summary", name], process.stderr
        process = federation.add_dataset(*source, *options, dataset_id="depths", whole_genome=False, check=False)
        process.stderr = messages + process.stderr
        return process

    federation.write_table("depths.bed", "chr1 0 2000")
    assert register_withdrawals("").returncode == 0
    try:
        federation.write_table("depths.bed", f"chr1 0 2000 {last_columns}")
        if last_columns is None:
            (federation.directory / "depths.bed").write_bytes(b"")
        process = register_withdrawals("")
        assert "depths.bed" in process.stderr
        for people in ("A", "AB"):
            assert "depths.bed" in register_withdrawals(people).stderr
            for target in ({"variant": "chr1-100-A-G"}, {"region": "chr1:90-110"}):
                assert federation.get_result(**target, datasets=["depths"])["carrier_count"] == 3 - len(people)
            assert federation.get_result(variant="chr1-120-A-G", datasets=["depths"])["sample_count"] == 3 - len(people)
        federation.write_table("depths.bed", "chr1 0 2000")
        process = register_withdrawals("AB")
        assert process.returncode == 0 and "Warning" not in process.stderr, process.stderr
    finally:
        federation.run_command("dataset", "remove", "depths")


@pytest.mark.parametrize("other_lines", [[], ["chr1 5000 5100 1", "chr1 5100 5200 0"]])
def test_zero_of_a_mask_is_not_covered(federation, other_lines):
    register_targets(federation, ["chr1 0 200 1", "chr1 200 3000 0", *other_lines], targets_format="depth:4")
    assert federation.get_result(variant="chr1-2550-A-G")["verdict"] == "inconclusive"


@pytest.mark.parametrize(("first", "second", "third"), [("A 0.0", "B 0.0", "C 0.0"), ("0", "1", "2")])
def test_target_with_a_score_or_number_of_zero_is_covered(federation, first, second, third):
    register_targets(
        federation,
        [f"chr1 0 50 {first}", f"chr1 50 200 {second}", f"chr1 200 300 {third}"],
        targets_format="intervals" if first == "0" else "none",
    )
    assert federation.get_result(variant="chr1-20-A-G")["verdict"] == "absent"


def test_manifest_with_notes_is_refused_with_the_column(federation):
    federation.write_table("manifest.tsv", "path notes", "panel.vcf.gz rerun")
    process = federation.add_dataset("--manifest", "manifest.tsv", check=False)
    assert process.returncode != 0 and 'the column "notes", which is repeated or not one of path' in process.stderr
    federation.write_table("manifest.tsv", "path", "# rerun", "panel.vcf.gz")
    federation.add_dataset("--manifest", "manifest.tsv")
