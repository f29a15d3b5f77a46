"""The variant types that a dataset declares, and the kind of a file without records."""

import random

import pytest
from support.federation import format_snv

DELETION = "chr1 5000 . N <DEL> . . SVTYPE=DEL;END=9000 GT 0/1"


@pytest.mark.parametrize("has_file_pair", [False, True])
def test_declared_types_of_two_callers_with_separate_people(federation, has_file_pair):
    names = [federation.write_vcf("small", "A", [format_snv(100)]), federation.write_vcf("cnv", "B", [DELETION])]
    if has_file_pair:
        names.append(federation.write_vcf("B", "B", [format_snv(100)]))
    federation.write_table("samples.tsv", "sample role", "A case", "B control")
    options = [
        "--variant-types",
        "SNV,INDEL,DEL,DUP",
        "--samples",
        "samples.tsv",
        "--min-cohort-size=1",
        "--queryable-columns",
        "role",
    ]
    federation.add_dataset(*names, *options)
    assert federation.get_result(target="chr1:5000:N:<DEL>")["verdict"] == "present"
    federation.check_not_absent(target="chr1:5000:N:<DEL>", people={"role": ["case"]})


def test_declared_deletions_of_a_copy_number_caller(federation):
    federation.add_dataset(federation.write_vcf("cnv", "A", [DELETION]), "--variant-types", "DEL,DUP")
    federation.check_not_absent(target="chr1:500:AC:A")


def test_empty_file_in_a_summary_with_a_large_update_state(federation):
    """Only the small file of W has the header of the empty file of B. The update state has each mate's contig name."""
    header = [f'##INFO=<ID={key},Number=1,Type=String,Description="">' for key in ("SVTYPE", "ANN")]
    generator = random.Random(1)
    breakends = [
        f"chr1 {position} . A A[{generator.randbytes(5000).hex()}:1[ . . SVTYPE=BND GT 0/1"
        for position in range(10_000, 12_000)
    ]
    names = [
        federation.write_vcf("A", "A", [format_snv(100)]),
        federation.write_vcf("B", "B", [], header),
        federation.write_vcf("C", "C", [DELETION, *breakends], header[:1], compression_level=0),
        federation.write_vcf("W", "W", [format_snv(100)], header),
    ]
    federation.write_table("panel.bed", "chr1 0 100000")
    federation.write_table("samples.tsv", "sample role withdrawn", "B case no", "W other yes")
    federation.run_command("summarize", "--manifest", federation.write_table("files.tsv", *names), "--output", "large")
    options = [
        "--targets",
        "panel.bed",
        "--samples",
        "samples.tsv",
        "--min-cohort-size=1",
        "--queryable-columns",
        "role",
    ]
    federation.add_dataset("--summary", "large", *options, whole_genome=False)
    federation.check_not_absent(variant="chr1:600:A:G", people={"role": ["case"]})
