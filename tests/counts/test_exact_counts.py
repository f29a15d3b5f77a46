"""Counts that depend on which record or file a call is from, in each kind of source."""

import random
import shutil

import pytest
from support.federation import format_snv
from support.paths import FIXTURE_DIRECTORY
from support.sample_data import write_reference

SUMMARIZE = ["summarize", "--manifest", "files.tsv", "--output", "summary"]
SHEET = ["--samples", "samples.tsv"]


def register_each_source(federation, *options):
    """Yields after registering the files of `files.tsv`, then with their own summaries, then as a dataset summary."""
    federation.add_dataset("--manifest", "files.tsv", *options)
    yield "files"
    for path in federation.directory.glob("*.vcf.gz"):
        federation.run_command("summarize", path)
    titles, *rows = (federation.directory / "files.tsv").read_text().splitlines()
    federation.write_table("summarized.tsv", f"summary_path {titles}", *(f"{row.split()[0]}.fvs {row}" for row in rows))
    federation.add_dataset("--manifest", "summarized.tsv", *options)
    yield "file summaries"
    federation.run_command(*SUMMARIZE)
    federation.add_dataset("--summary", "summary", *options)
    yield "dataset summary"


def write_cohort(federation, records, samples="P1 P2"):
    federation.write_table("files.tsv", "path", federation.write_vcf("cohort", samples, records))


def format_duplications(position, lengths, call, status="PASS"):
    alleles, lengths = ",".join("<DUP>" for _ in lengths), ",".join(map(str, lengths))
    return f"chr1 {position} . N {alleles} . {status} SVLEN={lengths} GT {call} 0/0"


def test_copies_of_symbolic_alleles_add_up_within_a_record(federation):
    write_cohort(
        federation,
        [
            format_duplications(10_000, [100, 5000], "1/2"),
            format_duplications(10_000, [300, 5000], "1/2"),
            format_duplications(20_000, [100, 110, 120, 130], "1/2/3/4"),
            format_duplications(30_000, [100, 110], "0/1/2/2"),
            format_duplications(40_000, range(100, 400), "299/300"),
            format_duplications(50_000, [100, 110, 120], "1/2/0"),
            format_duplications(50_000, [100, 110, 120], "0/2/3"),
            format_duplications(50_000, [100, 110, 120], "1/2/3", "LowQual"),
        ],
    )
    for source in register_each_source(federation):
        for position, fields, expected in [
            (10_000, {}, [2, 1]),
            (10_000, {"filter": {"max_length": 1000}}, [1, 0]),
            (10_000, {"filter": {"min_length": 200}}, [2, 1]),
            (20_000, {}, [4, 1]),
            (20_000, {"filter": {"max_length": 125}}, [3, 0]),
            (30_000, {}, [3, 0]),
            (40_000, {}, [2, 1]),
            (50_000, {}, [3, 1]),
            (50_000, {"pass_only": True}, [2, 0]),
        ]:
            result = federation.get_result(variant=f"chr1:{position}:N:<DUP>", **fields)
            assert [result["allele_count"], result["homozygous_count"]] == expected, (source, position, fields)


def test_copy_number_is_a_call_of_at_most_one_allele(federation):
    write_cohort(
        federation,
        [
            "chr1 1000 . N <CN0>,<CN2>,<CN3>,<CN4> . PASS SVTYPE=CNV;END=2000 GT:CN ./.:3 ./.:2",
            "chr1 3000 . N <CN1>,<CN0>,<CN2> . PASS SVTYPE=CNV;END=4000 GT:CN ./.:0 ./.:2",
            "chr1 5000 . N <DEL>,<DUP> . PASS END=6000 GT:CN ./.:1 ./.:4",
            "chr1 7000 . N <DEL>,<DEL> . PASS SVLEN=100,900 GT:CN ./.:1 ./.:2",
            "chr1 9000 . N <CN0>,<CN1>,<CN3>,<CN4> . PASS SVTYPE=CNV;END=10000 GT:CN ./.:3 ./.:4",
            "chr1 11000 . N <CN0>,<CN1> . PASS SVTYPE=CNV;END=12000 GT:CN ./.:1 ./.:2",
            "chr1 13000 . N <CN3>,<CN4> . PASS SVTYPE=CNV;END=14000 GT:CN ./.:4 ./.:2",
        ],
    )
    for source in register_each_source(federation):
        for region, expected in [
            ("chr1:1000-2000", [("<CN2>", 1)]),
            ("chr1:3000-4000", [("<CN0>", 2)]),
            ("chr1:5000-6000", [("<DEL>", 1), ("<DUP>", 1)]),
            ("chr1:7000-8000", [("<DEL>", None)] * 2),
            ("chr1:7500-8000", [("<DEL>", None)]),
            ("chr1:9000-10000", [("<CN3>", 1), ("<CN4>", 1)]),
            ("chr1:11000-12000", [("<CN1>", 1)]),
            ("chr1:13000-14000", [("<CN3>", None), ("<CN4>", None)]),
        ]:
            rows = federation.get_result(kind="records", region=region)["records"]
            assert [(row["alt"], row["allele_count"]) for row in rows] == expected, (source, region)


def test_off_target_calls_of_twelve_panels(federation):
    # Each panel calls its own target, and one position in every other panel's.
    for index in range(12):
        federation.write_vcf(index, "P1", [format_snv(1000 * other_index + 10 + index) for other_index in range(12)])
        federation.write_table(f"{index}.bed", f"chr1 {1000 * index} {1000 * index + 100}")
    rows = [f"{index}.vcf.gz {index}.bed P1" for index in range(12)]
    federation.write_table("files.tsv", "path targets_path person", *rows)
    for source in register_each_source(federation):
        records = federation.get_result(kind="records", region="chr1")["records"]
        on_target_positions = [record["position"] for record in records if not record.get("off_target_carrier_count")]
        assert (len(records), on_target_positions) == (144, [1001 * index + 10 for index in range(12)]), source


@pytest.mark.parametrize(
    ("record", "expected_count"),
    [(format_snv(100, "0/0"), 0), ("chr1 90 . A <*> . . END=110 GT 0/0", 0), (format_snv(100, "./."), 1)],
)
def test_carrier_with_a_call_on_target_is_in_the_frequency(federation, record, expected_count):
    for name, own_record, targets in [("first", record, "chr1 0 200"), ("second", format_snv(100), "chr1 5000 6000")]:
        federation.write_vcf(name, "P1", [format_snv(50), own_record])
        federation.write_table(f"{name}.bed", targets)
    federation.write_vcf("other", "P2", [format_snv(50)])
    rows = ["first.vcf.gz first.bed P1", "second.vcf.gz second.bed P1", "other.vcf.gz first.bed P2"]
    federation.write_table("files.tsv", "path targets_path person", *rows)
    for source in register_each_source(federation):
        result = federation.get_result(variant="chr1:100:A:G")
        assert result["off_target_carrier_count"] == expected_count, source
        assert result["carrier_frequency"] == (1 - expected_count) / 2, source


def test_line_without_genotype_is_inconclusive_after_a_withdrawal(federation):
    def check_answers(source):
        # The repetitions make the block hot.
        for _ in range(10):
            for request in [{"variant": "chr1:500:A:G"}, {"region": "chr1:450-550"}, {"variant": "chr1:801:C:T"}]:
                for kind in ("exists", "count", "records"):
                    result = federation.get_result(kind=kind, **request)
                    assert result["verdict"] == "inconclusive", (source, request, kind)
                    assert not result.get("records") and not result.get("related_variants"), result
            assert federation.get_result(variant="chr1:600:A:G")["verdict"] == "present", source
            assert federation.get_result(variant="chr1:700:A:G")["verdict"] == "absent", source

    federation.run_command("admin", "site", "set", "a", "--cache-ttl-s", 60)
    lines = {position: f"chr1 {position} . A G . PASS . AD 15,15 30,0" for position in (500, 600)}
    substitution = "chr1 800 . ACA GTG . PASS . AD 15,15 30,0"
    federation.write_vcf("first", "P1 P2", [format_snv(100, "0/1 0/1"), *lines.values(), substitution])
    federation.write_vcf("second", "P3 P4", [format_snv(100, "0/1 0/1"), format_snv(500, "0/0 0/0"), lines[600]])
    federation.write_table("files.tsv", "path", "first.vcf.gz", "second.vcf.gz")
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    for source in register_each_source(federation, *SHEET):
        check_answers(source)
    for options in (SHEET, ["--rebuild"]):
        federation.run_command(*SUMMARIZE, *options)
        federation.add_dataset("--summary", "summary", *SHEET)
        check_answers(options)
    federation.write_table("samples.tsv", "sample withdrawn", "P1 no")
    federation.run_command(*SUMMARIZE, *SHEET)
    federation.add_dataset("--summary", "summary")
    assert federation.get_result(variant="chr1:500:A:G")["verdict"] == "present"


def write_structural_calls(federation, name, person, contig, anchor):
    records = [
        f"{contig} 30000 . A A[{contig}:90000[ . PASS SVTYPE=BND GT 0/1",
        f"{contig} 30100 . G {anchor}<DUP> . PASS END=30900 GT 0/1",
    ]
    return federation.write_vcf(name, person, records)


def list_rows(federation):
    rows = federation.get_result(kind="records", region="chr1:29000-31000")["records"]
    return [(row["alt"].replace(f"[{row['contig']}:", "[CONTIG:"), row["allele_count"]) for row in rows]


@pytest.mark.parametrize("contigs", [("chr1", "1"), ("1", "chr1")])
def test_spellings_of_a_structural_allele_are_one_variant(federation, contigs):
    names = [write_structural_calls(federation, contig, "P1", contig, "G" * (contig == "1")) for contig in contigs]
    federation.write_table("files.tsv", "path", *names)
    federation.add_dataset(write_structural_calls(federation, "other", "P2", contigs[0], ""), dataset_id="cohort")
    for source in register_each_source(federation):
        assert list_rows(federation) == [("A[CONTIG:90000[", 2), ("<DUP>", 2)], source
        assert federation.get_result(region="chr1:29000-31000")["allele_count"] == 4, source


def test_rows_of_a_summary_of_version_3_merge_with_those_of_files(federation):
    """The summary was written by fedvar 0.2 from `write_structural_calls(federation, "P1", "P1", "1", "G")`."""
    shutil.copytree(FIXTURE_DIRECTORY / "breakend-summary-0.2", federation.directory / "summary")
    federation.add_dataset("--summary", "summary")
    with federation.start_site("b"):
        path = write_structural_calls(federation, "other", "P2", "1", "G")
        federation.add_dataset(path, dataset_id="cohort", site_id="b")
        assert federation.get_result(region="chr1:29000-31000")["carrier_count"] == 2
        assert list_rows(federation) == [("A[CONTIG:90000[", 2), ("<DUP>", 2)]
        for variant in ("chr1:30000:A:A[chr1:90000[", "chr1:30100:G:<DUP>"):
            assert federation.get_result(variant=variant)["carrier_count"] == 2, variant


@pytest.mark.parametrize("is_version_3_first", [True, False])
def test_files_of_a_summary_of_version_3_enter_no_second_dataset(federation, is_version_3_first):
    """The summary has `P1.vcf.gz`, relative to `lab`. Each of `copies` has that file."""
    shutil.copytree(FIXTURE_DIRECTORY / "breakend-summary-0.2", federation.directory / "lab/summary")
    path = write_structural_calls(federation, "lab/P1", "P1", "1", "G")
    federation.write_table("files.tsv", path)
    federation.write_table("labeled.tsv", "path person", f"{path} patient")
    federation.write_table("relative.tsv", "path person", "P1.vcf.gz patient")
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "whole")
    federation.run_command("summarize", "--manifest", "relative.tsv", "--root", "lab", "--output", "relative")
    copies = [[path], ["--manifest", "labeled.tsv"], ["--summary", "whole"], ["--summary", "relative"]]
    for copy in copies:
        first, second = (["--summary", "lab/summary"], copy)[:: 1 if is_version_3_first else -1]
        federation.add_dataset(*first)
        assert 'in dataset "lab"' in federation.add_dataset(*second, dataset_id="copy", check=False).stderr, copy
        assert federation.get_result(variant="chr1:30100:G:<DUP>")["carrier_count"] == 1
        federation.run_command("dataset", "remove", "lab")


def test_trusted_index_counts_only_the_carriers_of_a_variant(federation):
    sequence = "".join(random.Random(1).choices("ACGT", k=100_000))
    reference_url = write_reference(federation.directory / "reference.fa", "chr1", sequence)
    federation.service.register_resource("assemblies/GRCh38", {"reference_url": reference_url})
    # A tandem duplication of 20,001 to 23,000, which left-aligns to about 20,000.
    duplication = f"chr1 23000 . {sequence[22_999]} {sequence[22_999]}{sequence[20_000:23_000]} . PASS . GT 0/0 0/1"
    records = [format_snv(sequence.index("A", 19_950) + 1, "0/1 0/0"), duplication]
    federation.add_dataset(federation.write_vcf("cohort", "P1 P2", records), "--trust-index")
    result = federation.get_result(region="chr1:19950-20050")
    assert (result["verdict"], result["carrier_count"], result["uncounted_datasets"]) == ("present", None, ["lab"])
    result = federation.get_result(variant=f"chr1:{sequence.index('A', 19_950) + 1}:A:G")
    assert (result["carrier_count"], result["sample_count"], result["carrier_frequency"]) == (1, 2, None)
