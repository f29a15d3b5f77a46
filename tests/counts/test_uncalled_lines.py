"""Verdicts and counts at the bases of lines with an uncalled person."""

from support.federation import format_snv


def test_missing_call_of_a_withdrawn_person(federation):
    records = [format_snv(100, "0/1 0/0"), "chr1 200 . A . . PASS . GT 0/0 0/0", "chr1 300 . A . . PASS . GT 0/0 ./."]
    federation.write_table("samples.tsv", "sample withdrawn", "W yes")
    federation.add_dataset(federation.write_vcf("cohort", "A W", records), "--samples", "samples.tsv")
    counts = [federation.get_result(variant=f"chr1:{position}:A:T")["called_sample_count"] for position in (200, 300)]
    assert counts[0] == counts[1], counts


def test_reference_call_in_another_file_than_an_uncalled_line(federation):
    names = [federation.write_vcf("A", "A", [format_snv(120)])]
    for name, call in [("B1", "./."), ("B2", "0/0")]:
        names.append(federation.write_vcf(name, "B", [format_snv(10), f"chr1 120 . A . . PASS . GT {call}"]))
    federation.add_dataset(*names)
    result = federation.get_result(variant="chr1:120:A:G")
    assert result["carrier_count"] == 1
    assert result["carrier_frequency"] == 0.5, result


def test_uncalled_line_beside_the_same_persons_line_without_genotype(federation):
    records = [format_snv(100), format_snv(600, "./."), "chr1 600 . A G . PASS . DP 30"]
    federation.add_dataset(federation.write_vcf("A", "A", records))
    federation.check_not_absent(variant="chr1:600:A:T")


def test_reference_call_in_another_file_than_an_uncalled_indel(federation):
    records = [format_snv(10), "chr1 200 . A . . PASS . GT 0/0", "chr1 200 . AC A . PASS . GT ./."]
    records.append("chr1 300 . AC A . PASS . GT 0/1")
    federation.add_dataset(federation.write_vcf("whole", "A", records))
    assert federation.get_result(variant="chr1:200:A:T")["verdict"] == "absent"
    names = [federation.write_vcf("sites", "A", records[:2]), federation.write_vcf("indels", "A", records[2:])]
    federation.add_dataset(*names, "--replace")
    result = federation.get_result(variant="chr1:200:A:T")
    assert result["verdict"] == "absent", result
