"""Members' data for which the verdict is wrongly "absent"."""

import shutil
from pathlib import Path

import pytest

from .harness import check_promise, format_snv, mark_known_bug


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


@mark_known_bug("absent-3: people whom only the sheet withdraws hide a gap of a summary's sparse files")
@pytest.mark.parametrize(("remaining_count", "withdrawn_count"), [(8, 1), (3, 5)])
def test_withdrawn_people_do_not_hide_gap(federation, remaining_count, withdrawn_count):
    positions = [*range(100, 100_000, 250), *range(900_000, 1_000_000, 250)]
    names = [
        federation.write_vcf(f"P{index}", f"P{index}", (format_snv(position + index) for position in positions))
        for index in range(remaining_count)
    ]
    people = [f"W{index}" for index in range(withdrawn_count)]
    names += [federation.write_vcf(name, name, map(format_snv, range(150, 1_000_000, 2000))) for name in people]
    federation.write_table("files.tsv", *names)
    federation.write_table("samples.tsv", "sample withdrawn", *(f"{name} yes" for name in people))
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    federation.check_not_absent(variant="chr1:500001:A:G")
