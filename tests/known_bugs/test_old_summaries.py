"""Wrong answers and excess reads from the summaries that version 0.2 wrote."""

import random
import shutil
import subprocess
from pathlib import Path

from test_upgrade import NEEDS_PREVIOUS_RELEASE, PREVIOUS_BINARY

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


@mark_known_bug("absent-18: a summary of 0.2 does not link a breakend to a mate without a record")
def test_mate_without_a_record_is_not_absent(federation):
    """P1 has a breakend at chr1:1000 whose mate is chr2:5000, and a deletion at chr2:100."""
    copy_summary(federation, "unpaired-mate")
    federation.add_dataset("--summary", "summary")
    federation.check_not_absent(region="chr2:4900-5100", filter={"variant_types": ["SV"]})


@NEEDS_PREVIOUS_RELEASE
@mark_known_bug("outage-40: one truncated genome makes a query of a summary of 0.2 read the calls of its whole region")
def test_truncated_genome_does_not_multiply_reads(federation):
    generator, samples = random.Random(1), " ".join(f"P{index}" for index in range(1000))
    calls = [" ".join(generator.choices(["0/0", "0/1"], k=1000)) for _ in range(50)]
    records = [format_snv(position, generator.choice(calls)) for position in range(100, 10_000_000, 2000)]
    names = [federation.write_vcf("cohort", samples, records, compression_level=1)]
    names.append(federation.write_vcf("B", "B", map(format_snv, range(100, 10_000_000, 1200))))

    def measure_read_size(name, end):
        genome = federation.write_vcf(name, name, map(format_snv, range(100, end, 1200)))
        manifest = federation.write_table(f"{name}.tsv", *names, genome)
        command = [PREVIOUS_BINARY, "summarize", "--manifest", manifest, "--output", name]
        subprocess.run(command, cwd=federation.directory, check=True)
        federation.add_dataset("--summary", name, dataset_id=name)
        initial_byte_count = federation.get_counters()["byte_count"]
        request = {"kind": "exists", "region": "chr1", "filter": {"variant_types": ["INDEL"]}, "datasets": [name]}
        assert federation.get_result(**request)["verdict"] != "present"
        read_size = federation.get_counters()["byte_count"] - initial_byte_count
        federation.run_command("dataset", "remove", name)
        return read_size

    whole_size, truncated_size = measure_read_size("whole", 10_000_000), measure_read_size("truncated", 8_500_000)
    check_promise(truncated_size < 3 * whole_size, (whole_size, truncated_size))
