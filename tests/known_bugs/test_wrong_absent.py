"""Members' data for which the verdict is wrongly "absent"."""

import shutil
from pathlib import Path

import pytest
from conftest import write_reference

from .harness import check_promise, mark_known_bug


@mark_known_bug("absent-9: in data of version 0.2, a structural caller's empty file or short calls can cover SNVs")
@pytest.mark.parametrize("summary_name", ["empty-file", "short-calls"])
def test_structural_caller_in_old_summary(federation, summary_name):
    """Version 0.2 summarized one file for each person. A has an SNV at chr1:50, and the other headers declare SVTYPE.

    In `empty-file`, B has no record and C has a `<DEL>`. In `short-calls`, D has 30 spelled deletions of 40 bases and
    one of 1,200, all with SVTYPE.
    """
    source_directory = Path(__file__).with_name("structural-summaries-0.2") / summary_name
    shutil.copytree(source_directory, federation.directory / "summary")
    federation.write_table("panel.bed", "chr1 0 100000")
    federation.add_dataset("--summary", "summary", "--targets", "panel.bed", whole_genome=False)
    unlisted_sample_count = federation.get_result(variant="chr1:60:A:G")["unlisted_sample_count"]
    check_promise(unlisted_sample_count == 1, unlisted_sample_count)


@mark_known_bug("absent-34: a region lacks an indel that is written inside it and left-aligns before it")
def test_indel_in_a_repeat_across_the_start_of_a_region(federation):
    reference_url = write_reference(federation.directory / "reference.fa", "chr1", "ACG" * 330 + "T" * 20 + "ACG" * 330)
    federation.service.register_resource("assemblies/GRCh38", {"reference_url": reference_url})
    federation.add_dataset(federation.write_vcf("P1", "P1", ["chr1 1009 . TT T . PASS . GT 0/1"]))
    federation.check_not_absent(region="chr1:1001-1200")
