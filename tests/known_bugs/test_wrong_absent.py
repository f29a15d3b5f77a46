"""Members' data for which the verdict is wrongly "absent"."""

import shutil
from pathlib import Path

import pytest

from .harness import check_promise, format_snv, mark_known_bug


@mark_known_bug("absent-11: a panel without targets covers whole contigs")
def test_panel_without_targets(federation):
    positions = [start + 200 * index for start in (100_000, 2_500_000) for index in range(25)]
    if not federation.is_refused(federation.write_vcf("panel", "P1", map(format_snv, positions)), whole_genome=False):
        federation.check_not_absent(variant="chr1:1300000:A:G")


@mark_known_bug("absent-13: a query moves from Y to X, and a record across the boundary of PAR1 does not")
def test_deletion_across_pseudoautosomal_boundary(federation):
    records = ["chrX 5000000 . N <DUP> . PASS END=5010000 GT 1", "chrY 2700000 . N <DEL> . PASS END=2900000 GT 1"]
    federation.add_dataset(federation.write_vcf("P1", "P1", records))
    federation.check_not_absent(variant="chrY:2700000:N:<DEL>")


@mark_known_bug("absent-13: one record that moves from Y covers all of X")
def test_file_of_y_does_not_cover_x(federation):
    records = [format_snv(position, "1", "chrY") for position in (50_000, 9_000_000)]
    federation.add_dataset(federation.write_vcf("chrY", "P1", records))
    federation.check_not_absent(variant="chrX:31000000:A:G")


@mark_known_bug("absent-15: on a target contig without records, only a dataset's first file is confirmed")
def test_changed_second_file_of_panel(federation):
    federation.write_table("panel.bed", "chr1 0 1000", "chr2 0 1000")
    federation.add_dataset(federation.write_vcf("genome", "P1", [format_snv(200, contig="chr2")]))
    # A background read of the changed file can hide the bug in one attempt.
    for dataset_id in (f"panel-{attempt}" for attempt in range(10)):
        people = [f"{dataset_id}-{index}" for index in range(2)]
        names = [federation.write_vcf(person, person, [format_snv(100)]) for person in people]
        federation.add_dataset(*names, "--targets", "panel.bed", dataset_id=dataset_id, whole_genome=False)
        federation.get_result(variant="chr1:100:A:G", datasets=[dataset_id])
        federation.write_vcf(people[1], people[1], [format_snv(100), format_snv(100, contig="chr2")])
        document = federation.run_query(variant="chr2:100:A:G", datasets=[dataset_id, "lab"])
        check_promise(document["result"]["verdict"] != "absent", document)


@mark_known_bug("absent-20: targets of another assembly are accepted although they contain no record")
def test_targets_of_another_assembly(federation):
    starts = range(10_000, 60_000, 5000)
    federation.write_table("panel.bed", *(f"chr1 {start} {start + 200}" for start in starts))
    records = [format_snv(start + offset) for start in starts for offset in range(70_010, 70_200, 10)]
    name = federation.write_vcf("panel", "P1", records)
    if not federation.is_refused(name, "--targets", "panel.bed", whole_genome=False):
        federation.check_not_absent(variant="chr1:20100:A:G")


@mark_known_bug("absent-18: a deletion that is written as two breakends does not overlap the bases between them")
def test_region_between_breakends(federation):
    records = [
        "chr1 10000 . A A[chr1:50000[ . PASS SVTYPE=BND GT 0/1",
        "chr1 50000 . A ]chr1:10000]A . PASS SVTYPE=BND GT 0/1",
    ]
    federation.add_dataset(federation.write_vcf("P1", "P1", records))
    federation.check_not_absent(region="chr1:20000-21000", filter={"variant_types": ["SV"]})


@mark_known_bug("absent-19: a sparse file covers small variants on a contig where it has only structural records")
def test_contig_with_only_structural_records(federation):
    records = [format_snv(100), "chr2 1000 . N <DEL> . PASS END=9000 GT 0/1"]
    federation.add_dataset(federation.write_vcf("P1", "P1", records))
    federation.check_not_absent(variant="chr2:500000:A:G")


@mark_known_bug("absent-19: a person who has only an indel file covers SNVs")
def test_person_without_snv_file(federation):
    positions = range(100, 200_000, 100)
    indels = [f"chr1 {position + 50} . AC A . PASS . GT 0/1" for position in positions]
    names = [federation.write_vcf(f"{person}.indels", person, indels) for person in ("P1", "P2")]
    federation.add_dataset(*names, federation.write_vcf("P1.snvs", "P1", map(format_snv, positions)))
    unlisted_sample_count = federation.get_result(variant="chr1:100010:A:G")["unlisted_sample_count"]
    check_promise(unlisted_sample_count == 1, unlisted_sample_count)


@mark_known_bug("absent-3: a person who is withdrawn only by the sheet hides a gap of a summary's sparse files")
def test_withdrawn_person_does_not_hide_gap(federation):
    positions = [*range(100, 100_000, 250), *range(900_000, 1_000_000, 250)]
    names = [
        federation.write_vcf(f"P{index}", f"P{index}", (format_snv(position + index) for position in positions))
        for index in range(8)
    ]
    names.append(federation.write_vcf("W", "W", map(format_snv, range(150, 1_000_000, 2000))))
    federation.write_table("files.tsv", *names)
    federation.write_table("samples.tsv", "sample withdrawn", "W yes")
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    federation.check_not_absent(variant="chr1:500001:A:G")


@mark_known_bug("absent-12: a line with ALT . and a missing GT counts as reference")
def test_missing_call_without_alternate_allele(federation):
    records = [format_snv(100), "chr1 500 . A . . PASS . GT ./.", format_snv(900)]
    federation.add_dataset(federation.write_vcf("P1", "P1", records))
    federation.check_not_absent(variant="chr1:500:A:G")


@mark_known_bug("absent-12: a summary of version 0.2 has a call with DP 0 as reference")
def test_call_without_reads_in_old_summary(federation):
    """Version 0.2 summarized one person's GT:DP of `0/1:30` at chr1:100:A:G and `0/0:0` at chr1:500:A:G."""
    shutil.copytree(Path(__file__).with_name("summary-0.2"), federation.directory / "summary")
    federation.add_dataset("--summary", "summary")
    federation.check_not_absent(variant="chr1:500:A:G")


@mark_known_bug("absent-19: an SNV file hides the missing indel file of a contig, or a missing last indel shard")
@pytest.mark.parametrize("contig", ["chr1", "chr2"])
def test_missing_indel_file(federation, contig):
    positions = range(100, 200_000, 100)
    record_lists = {
        "first.snvs": map(format_snv, positions),
        "first.indels": [f"chr1 {position + 50} . AC A . PASS . GT 0/1" for position in positions],
        "second.snvs": [format_snv(position + 200_000, contig=contig) for position in positions],
    }
    names = [federation.write_vcf(name, "P1", records) for name, records in record_lists.items()]
    if not federation.is_refused(*names):
        federation.check_not_absent(variant=f"{contig}:300010:AC:A")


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
