"""Wrong answers and excess reads from the summaries that version 0.2 wrote."""

import shutil
import subprocess

import pytest
from support.federation import format_snv
from support.known_bugs import check_promise
from support.paths import FIXTURE_DIRECTORY
from test_upgrade import NEEDS_PREVIOUS_RELEASE, PREVIOUS_BINARY


def copy_summary(federation, name):
    shutil.copytree(FIXTURE_DIRECTORY / "summaries-0.2" / name, federation.directory / "summary")


@pytest.mark.known_bug("count-16", "a withdrawn person's sites-only file stays in a summary of 0.2")
def test_withdrawal_removes_ungenotyped_variant(federation):
    """P1 and P2 are genotyped at chr1:100. Only P1 has evidence at chr1:500."""
    copy_summary(federation, "sites-only-file")
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 1
    verdict = federation.get_result(variant="chr1:500:A:G")["verdict"]
    check_promise(verdict != "present", verdict)


@NEEDS_PREVIOUS_RELEASE
@pytest.mark.known_bug("absent-39", "an update that erases a column can turn a genome in a summary of 0.2 into a panel")
def test_file_that_loses_a_column_and_becomes_a_panel(federation):
    records = [format_snv(position, "0/1 0/1") for position in range(100, 200_000, 100)]
    federation.write_table("files.tsv", federation.write_vcf("joint", "A B", records))
    arguments = ["summarize", "--manifest", "files.tsv", "--output", "summary"]
    subprocess.run([PREVIOUS_BINARY, *arguments], cwd=federation.directory, check=True)
    federation.add_dataset("--summary", "summary", whole_genome=False)
    federation.write_vcf("joint", "B", [format_snv(100)])
    federation.write_table("samples.tsv", "sample withdrawn", "A yes")
    federation.run_command(*arguments)
    federation.add_dataset("--summary", "summary", "--samples", "samples.tsv", whole_genome=False)
    federation.check_not_absent(variant="chr1:100050:A:G")


@pytest.mark.known_bug("absent-12", "a summary of 0.2 holds a call without reads as reference")
def test_call_without_reads_beside_a_carrier_is_missing(federation):
    """At chr1:100, P1 is `0/1`, and P2 is `0/0` with DP 0."""
    copy_summary(federation, "call-without-reads")
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    federation.check_not_absent(variant="chr1:100:A:G")


@pytest.mark.known_bug("absent-53", "a summary of 0.2 can hide that all of its files of indels are missing")
def test_indel_region_without_an_indel_file(federation):
    """Version 0.2 summarized the file that this test writes."""
    names = [federation.write_vcf("A0", "A", map(format_snv, range(100, 200_001, 100)))]
    request = {"region": "chr1:100001-100011", "filter": {"variant_types": ["INDEL"]}}
    federation.add_dataset(*names)
    assert federation.get_result(**request)["verdict"] == "inconclusive"
    federation.run_command("dataset", "remove", "lab")
    copy_summary(federation, "missing-indel-file")
    federation.add_dataset("--summary", "summary")
    federation.check_not_absent(**request)


@NEEDS_PREVIOUS_RELEASE
@pytest.mark.known_bug("outage-44", "the first region without a hit waits for a read of each shard's summary of 0.2")
def test_first_region_without_a_hit_does_not_read_every_shard(federation):
    keys = [f"chr{number}" for number in range(1, 11)]
    paths = [federation.write_vcf(key, "A", [f"{key} 100 . A <DEL> . PASS END=900 GT 0/1"]) for key in keys]
    for path in paths:
        subprocess.run([PREVIOUS_BINARY, "summarize", path], cwd=federation.directory, check=True)
    federation.write_table("files.tsv", "path summary_path", *(f"{path} {path}.fvs" for path in paths))
    federation.add_dataset("--manifest", "files.tsv")
    initial_read_count = federation.get_counters()["read_count"]
    assert federation.get_result(region="chr1:2000-3000", filter={"variant_types": ["SV"]})["verdict"] == "absent"
    read_count = federation.get_counters()["read_count"] - initial_read_count
    check_promise(read_count < len(paths), read_count)


@NEEDS_PREVIOUS_RELEASE
@pytest.mark.known_bug(
    "count-42", "a large summary of 0.2 keeps the false gaps that twelve rounds of reads do not close"
)
def test_false_gaps_after_the_last_round(federation):
    """The file has 3 million SNVs, in too many clusters for version 0.2 to store them."""
    positions = (start + offset for start in range(100, 240_000_000, 12_000) for offset in range(0, 1500, 10))
    federation.write_table("files.tsv", federation.write_vcf("A", "A", map(format_snv, positions), compression_level=1))
    command = [PREVIOUS_BINARY, "summarize", "--manifest", "files.tsv", "--output", "summary", "--threads", "4"]
    subprocess.run(command, cwd=federation.directory, check=True)
    federation.add_dataset("--summary", "summary")
    variants = [f"chr1:{position}:A:T" for position in range(100_003, 240_000_000, 2_400_000)]
    sample_counts = [result["sample_count"] for result in federation.get_result(variants=variants)["variants"]]
    assert max(sample_counts) == 1
    check_promise(min(sample_counts) == 1, f"{sample_counts.count(0)} uncovered positions")


@pytest.mark.known_bug(
    "absent-9", "in data of version 0.2, a structural caller's empty file or short calls can cover SNVs"
)
@pytest.mark.parametrize("summary_name", ["empty-file", "short-calls"])
def test_structural_caller_in_old_summary(federation, summary_name):
    """Version 0.2 summarized one file for each person. A has an SNV at chr1:50, and the other headers declare SVTYPE.

    In `empty-file`, B has no record and C has a `<DEL>`. In `short-calls`, D has 30 spelled deletions of 40 bases and
    one of 1,200, all with SVTYPE.
    """
    source_directory = FIXTURE_DIRECTORY / "structural-summaries-0.2" / summary_name
    shutil.copytree(source_directory, federation.directory / "summary")
    federation.write_table("panel.bed", "chr1 0 100000")
    federation.add_dataset("--summary", "summary", "--targets", "panel.bed", whole_genome=False)
    unlisted_sample_count = federation.get_result(variant="chr1:60:A:G")["unlisted_sample_count"]
    check_promise(unlisted_sample_count == 1, unlisted_sample_count)
