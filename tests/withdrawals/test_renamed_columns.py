"""Withdrawn people whose columns a release renames together with other changes."""

import pytest
from support.federation import format_snv
from support.known_bugs import check_promise


@pytest.mark.known_bug("count-46", "a withdrawn column returns if one release renames it, moves it and adds a person")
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


@pytest.mark.known_bug("count-46", "a withdrawn person returns if only one of their files is renamed")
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
