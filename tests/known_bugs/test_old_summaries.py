"""Wrong answers and excess reads from the summaries that version 0.2 wrote."""

import shutil
from pathlib import Path

import pytest

from .harness import check_promise, format_snv, mark_known_bug


def copy_summary(federation, name):
    shutil.copytree(Path(__file__).with_name("summaries-0.2") / name, federation.directory / "summary")


@mark_known_bug("count-16: a withdrawn person's sites-only file stays in a summary of 0.2")
def test_withdrawal_removes_ungenotyped_variant(federation):
    """P1 and P2 are genotyped at chr1:100. Only P1 has evidence at chr1:500."""
    copy_summary(federation, "sites-only-file")
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 1
    verdict = federation.get_result(variant="chr1:500:A:G")["verdict"]
    check_promise(verdict != "present", verdict)


@mark_known_bug("absent-39: beside a withdrawal, a summary in a new directory can turn a genome of 0.2 into a panel")
def test_rewritten_file_in_a_new_directory_is_checked(federation):
    """The summary has the genomes `A.vcf.gz` and `B.vcf.gz`, with an SNV in every 100 bases up to 200,000."""
    shutil.copytree(Path(__file__).parents[1] / "interfaces/summaries-0.2/two-genomes", federation.directory / "old")
    federation.add_dataset("--summary", "old", whole_genome=False)
    federation.write_table("files.tsv", *(federation.write_vcf(name, name, [format_snv(100)]) for name in "AB"))
    federation.write_table("samples.tsv", "sample withdrawn", "A yes")
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    arguments = ["--summary", "summary", "--samples", "samples.tsv"]
    check_promise(federation.is_refused(*arguments, whole_genome=False), "an accepted panel")


@mark_known_bug("absent-12: a summary of 0.2 holds a call without reads as reference")
def test_call_without_reads_beside_a_carrier_is_missing(federation):
    """At chr1:100, P1 is `0/1`, and P2 is `0/0` with DP 0."""
    copy_summary(federation, "call-without-reads")
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    federation.check_not_absent(variant="chr1:100:A:G")


@mark_known_bug("absent-53: a summary of 0.2 hides a missing indel file or shard of files that were split by type")
@pytest.mark.parametrize(
    ("summary_name", "indel_shards"),
    [("missing-indel-file", []), ("missing-indel-shard", [range(150, 80_000, 500), range(120_150, 200_000, 500)])],
)
def test_indel_region_without_an_indel_file(federation, summary_name, indel_shards):
    """Version 0.2 summarized the files that this test writes."""
    names = [federation.write_vcf("A0", "A", map(format_snv, range(100, 200_001, 100)))]
    for index, positions in enumerate(indel_shards, 1):
        records = [f"chr1 {position} . AC A . PASS . GT 0/1" for position in positions]
        names.append(federation.write_vcf(f"A{index}", "A", records))
    request = {"region": "chr1:100001-100011", "filter": {"variant_types": ["INDEL"]}}
    federation.add_dataset(*names)
    assert federation.get_result(**request)["verdict"] == "inconclusive"
    federation.run_command("dataset", "remove", "lab")
    copy_summary(federation, summary_name)
    federation.add_dataset("--summary", "summary")
    federation.check_not_absent(**request)
