"""Wrong verdicts inside uncalled deletions, and at lines without an ALT that share a row."""

import pytest
from support.federation import format_snv


@pytest.mark.known_bug("absent-55", "a region of several bases inside an uncalled deletion is absent")
def test_region_inside_an_uncalled_deletion(federation):
    federation.add_dataset(federation.write_vcf("A", "A", [format_snv(100), "chr1 200 . ACGT A . PASS . GT ./."]))
    federation.check_not_absent(region="chr1:201-203")


@pytest.mark.known_bug("absent-70", "a call overrides a missing one on a trimmed line with equal POS and REF")
def test_equal_trimmed_lines_with_different_uncalled_people(federation):
    records = [f"chr1 200 . A . . PASS . GT {calls}" for calls in ("0/0 ./.", "./. ./.")]
    federation.add_dataset(federation.write_vcf("cohort", "A B", [format_snv(100, "0/1 0/0"), *records]))
    federation.check_not_absent(variant="chr1:200:A:AT")


@pytest.mark.known_bug("absent-70", "a trimmed line does not show that its longer REF had an SNV")
def test_trimmed_snv_on_a_longer_line(federation):
    """The untrimmed ALTs are `AT` and `TCG,A`."""
    records = ["chr1 200 . A . . PASS . GT 0/0", "chr1 200 . ACG . . PASS . GT ./."]
    federation.add_dataset(federation.write_vcf("A", "A", [format_snv(100), *records]))
    federation.check_not_absent(variant="chr1:200:A:T")
