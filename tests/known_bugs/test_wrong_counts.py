"""Wrong counts, and withdrawals that have no effect."""

import random

import pytest
from conftest import write_reference

from .harness import check_promise, format_snv, mark_known_bug


@mark_known_bug("count-6: a line without GT stays present although only a withdrawn person has its reads")
def test_line_without_genotype_of_withdrawn_person(federation):
    records = [format_snv(100, "0/1 0/1"), "chr1 500 . A G . PASS . AD 15,15 30,0"]
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    if not federation.is_refused(federation.write_vcf("cohort", "P1 P2", records), "--samples", "samples.tsv"):
        result = federation.get_result(variant="chr1:500:A:G")
        check_promise(result["verdict"] != "present", result)


@mark_known_bug("count-8: the dosage of several symbolic ALTs of one record is wrong")
@pytest.mark.parametrize(
    ("record_suffixes", "fields", "expected_allele_count"),
    [
        pytest.param(
            [f"<DUP>,<DUP> . PASS SVLEN={length},5000 GT 1/2 0/0" for length in (100, 300)],
            {"variant": "chr1:1000:N:<DUP>", "filter": {"max_length": 1000}},
            1,
            id="filter",
        ),
        pytest.param(
            ["<DUP>,<DUP>,<DUP>,<DUP> . PASS SVLEN=100,110,120,130 GT 1/2/3/4 0/0"],
            {"variant": "chr1:1000:N:<DUP>"},
            4,
            id="tetraploid",
        ),
        pytest.param(
            ["<CN0>,<CN2>,<CN3>,<CN4> . PASS SVTYPE=CNV;END=3000 GT:CN ./.:3 ./.:2"],
            {"region": "chr1:1000-3000"},
            1,
            id="copy-number",
        ),
    ],
)
def test_dosage_of_symbolic_alleles(federation, record_suffixes, fields, expected_allele_count):
    records = [f"chr1 1000 . N {suffix}" for suffix in record_suffixes]
    federation.add_dataset(federation.write_vcf("cohort", "P1 P2", records))
    allele_count = federation.get_result(**fields)["allele_count"]
    check_promise(allele_count in (None, expected_allele_count), allele_count)


@mark_known_bug("count-9: above eight panels of one person, off-target calls count as on target")
def test_off_target_calls_of_ten_panels(federation):
    for index in range(10):
        positions = [1000 * other_index + 10 + index for other_index in range(10) if other_index != index]
        federation.write_vcf(index, "P1", map(format_snv, positions))
        federation.write_table(f"{index}.bed", f"chr1 {1000 * index} {1000 * index + 100}")
    rows = [f"{index}.vcf.gz {index}.bed P1" for index in range(10)]
    federation.write_table("files.tsv", "path targets_path person", *rows)
    federation.add_dataset("--manifest", "files.tsv")
    records = federation.get_result(kind="records", region="chr1")["records"]
    assert len(records) == 90
    on_target_positions = [record["position"] for record in records if record.get("off_target_carrier_count") != 1]
    check_promise(not on_target_positions, on_target_positions)


@mark_known_bug("count-9: a person with an on-target 0/0 and an off-target 0/1 counts as off target")
def test_person_with_on_target_and_off_target_calls(federation):
    for name, call, targets in [("first", "0/0", "chr1 0 200"), ("second", "0/1", "chr1 5000 6000")]:
        federation.write_vcf(name, "P1", [format_snv(100, call)])
        federation.write_table(f"{name}.bed", targets)
    rows = ["first.vcf.gz first.bed P1", "second.vcf.gz second.bed P1"]
    federation.write_table("files.tsv", "path targets_path person", *rows)
    federation.add_dataset("--manifest", "files.tsv")
    result = federation.get_result(variant="chr1:100:A:G")
    check_promise(result["off_target_carrier_count"] == 0, result)


@mark_known_bug("count-10: a breakend counts twice if two files spell its mate's contig differently")
def test_breakend_with_contig_alias(federation):
    for contig in ("chr1", "1"):
        federation.write_vcf(contig, "P1", [f"{contig} 30000 . A A[{contig}:90000[ . PASS SVTYPE=BND GT 0/1"])
    federation.add_dataset("chr1.vcf.gz", "1.vcf.gz")
    allele_count = federation.get_result(region="chr1:29000-31000")["allele_count"]
    check_promise(allele_count == 1, allele_count)


@mark_known_bug("count-14: the count of an unverified dataset misses a record that its index hides")
def test_count_of_unverified_dataset(federation):
    sequence = "".join(random.Random(1).choices("ACGT", k=100_000))
    reference_url = write_reference(federation.directory / "reference.fa", "chr1", sequence)
    federation.service.register_resource("assemblies/GRCh38", {"reference_url": reference_url})
    # A tandem duplication of 20,001 to 23,000, which left-aligns to about 20,000.
    duplication = f"chr1 23000 . {sequence[22_999]} {sequence[22_999]}{sequence[20_000:23_000]} . PASS . GT 0/0 0/1"
    records = [format_snv(sequence.index("A", 19_950) + 1, "0/1 0/0"), duplication]
    federation.add_dataset(federation.write_vcf("cohort", "P1 P2", records), "--trust-index")
    carrier_count = federation.get_result(region="chr1:19950-20050")["carrier_count"]
    check_promise(carrier_count in (None, 2), carrier_count)
