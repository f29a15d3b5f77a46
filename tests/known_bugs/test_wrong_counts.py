"""Wrong counts, and withdrawals that have no effect."""

import random

from conftest import write_reference

from .harness import check_promise, format_snv, mark_known_bug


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


@mark_known_bug("count-30: a spelled repeat allele with only off-target carriers has the frequency 0")
def test_frequency_of_a_spelled_repeat_allele(federation):
    alternate = "A" + "CAG" * 30
    names = [federation.write_vcf("A", "A", [f"chr1 3000 . A {alternate} . PASS END=3000;TRID=X GT 0/1"])]
    federation.add_dataset(*names, federation.write_vcf("B", "B", ["chr1 9000 . A <DEL> . PASS END=9900 GT 0/1"]))
    result = federation.get_result(variant=f"chr1:3000:A:{alternate}")
    assert result["carrier_count"] == 1
    check_promise(result["carrier_frequency"] != 0, result)


@mark_known_bug("count-31: over 256 mates of a withdrawn person, among other breakends, make a region inconclusive")
def test_many_mates_of_a_withdrawn_person_among_carried_breakends(federation):
    records = []
    for position in range(1000, 4000, 10):
        records.append(f"chr1 {position} . A A[chr2:{position}[ . PASS . GT 0/0 0/1")
        records.append(f"chr1 {position + 5} . A A. . PASS . GT 0/1 0/0")
    name = federation.write_vcf("cohort", "A B", [*records, "chr2 9000 . A <DEL> . PASS END=9900 GT 0/1 0/0"])
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    federation.add_dataset(name, "--samples", "samples.tsv")
    result = federation.get_result(region="chr2:1-5000", filter={"variant_types": ["BND"]})
    check_promise(result["verdict"] == "absent", result)


@mark_known_bug("count-46: a withdrawn column returns if one release renames it, moves it and adds a person")
def test_withdrawn_column_that_moves_in_a_growing_cohort(federation):
    federation.write_table("files.tsv", "cohort.vcf.gz")
    federation.write_table("samples.tsv", "sample withdrawn", "K yes")
    summarize = ["summarize", "--manifest", "files.tsv", "--output", "summary", "--samples", "samples.tsv"]
    for samples, calls in [("K A", "0/1 0/0"), ("A B X", "0/0 0/0 0/1")]:
        federation.write_vcf("cohort", samples, [format_snv(500, calls)])
        federation.run_command(*summarize, check=False)
        federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    carrier_count = federation.get_result(variant="chr1:500:A:G")["carrier_count"]
    check_promise(carrier_count == 0, carrier_count)


@mark_known_bug("count-46: a withdrawn person returns if only one of their files is renamed")
def test_withdrawn_person_who_is_renamed_in_one_of_two_files(federation):
    federation.write_table("files.tsv", "cohort.vcf.gz", federation.write_vcf("single", "K", [format_snv(500)]))
    federation.write_table("samples.tsv", "sample withdrawn", "K yes")
    summarize = ["summarize", "--manifest", "files.tsv", "--output", "summary", "--samples", "samples.tsv"]
    for samples in ("A K", "A X"):
        federation.write_vcf("cohort", samples, [format_snv(500, "0/0 0/1")])
        federation.run_command(*summarize, check=False)
        federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    carrier_count = federation.get_result(variant="chr1:500:A:G")["carrier_count"]
    check_promise(carrier_count == 0, carrier_count)
