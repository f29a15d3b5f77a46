"""Verdicts inside uncalled deletions, and at lines without an ALT that share a row."""

from support.federation import format_snv


def test_region_inside_an_uncalled_deletion(federation):
    federation.add_dataset(federation.write_vcf("A", "A", [format_snv(100), "chr1 200 . ACGT A . PASS . GT ./."]))
    federation.check_not_absent(region="chr1:201-203")


def test_equal_trimmed_lines_with_different_uncalled_people(federation):
    records = [f"chr1 200 . A . . PASS . GT {calls}" for calls in ("0/0 ./.", "./. ./.")]
    federation.add_dataset(federation.write_vcf("cohort", "A B", [format_snv(100, "0/1 0/0"), *records]))
    federation.check_not_absent(variant="chr1:200:A:AT")


def test_trimmed_snv_on_a_longer_line(federation):
    """The untrimmed ALTs are `AT` and `TCG,A`."""
    records = ["chr1 200 . A . . PASS . GT 0/0", "chr1 200 . ACG . . PASS . GT ./."]
    federation.add_dataset(federation.write_vcf("A", "A", [format_snv(100), *records]))
    federation.check_not_absent(variant="chr1:200:A:T")
