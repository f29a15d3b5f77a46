"""Wrong answers from the summaries that version 0.2 wrote."""

import shutil
from pathlib import Path

import pytest

from .harness import check_promise, mark_known_bug


def copy_summary(federation, name):
    shutil.copytree(Path(__file__).with_name("summaries-0.2") / name, federation.directory / "summary")


@mark_known_bug("count-16: a withdrawn person's sites-only file or line without GT stays in a summary of 0.2")
@pytest.mark.parametrize("name", ["sites-only-file", "line-without-genotype"])
def test_withdrawal_removes_ungenotyped_variant(federation, name):
    """P1 and P2 are genotyped at chr1:100. Only P1 has evidence at chr1:500."""
    copy_summary(federation, name)
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 1
    verdict = federation.get_result(variant="chr1:500:A:G")["verdict"]
    check_promise(verdict != "present", verdict)


@mark_known_bug("count-16: a breakend in two spellings is two rows of a summary of 0.2")
def test_two_spellings_are_one_row(federation):
    copy_summary(federation, "two-spellings")
    federation.add_dataset("--summary", "summary")
    rows = federation.get_result(kind="records", region="chr1")["records"]
    check_promise(len(rows) == 1, rows)


@mark_known_bug("absent-18: a summary of 0.2 has no junction between two breakends")
def test_region_between_breakends_is_not_absent(federation):
    copy_summary(federation, "junction")
    federation.add_dataset("summary/junction.vcf.gz", "--summaries")
    federation.check_not_absent(region="chr1:5000-5100")
