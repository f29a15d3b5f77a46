"""The verdict "absent" needs a person whose own file could have shown the variant, however the files are registered."""

import random
import shutil

import pytest
from support.federation import format_snv, start_federation
from support.sources import check_verdicts, format_indels, register_source, write_sources


@pytest.fixture(scope="module")
def shared_federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("coverage")) as federation:
        yield federation


@pytest.fixture
def federation(shared_federation):
    shutil.rmtree(shared_federation.directory / "summary", ignore_errors=True)
    return shared_federation


def check_registration(federation, names, expected_text, targets="none"):
    """`expected_text` is in each error, or is `None` if each source is accepted without `whole_genome`."""
    for source in write_sources(federation, names):
        process = register_source(federation, source, targets=targets, whole_genome=False)
        assert (process.returncode == 0) if expected_text is None else (expected_text in process.stderr), process
        assert register_source(federation, source, targets=targets).returncode == 0
        federation.run_command("dataset", "remove", "lab")


def write_genome(federation, name, samples="P1"):
    """Writes 3 Mb of chr21, with one record in 700 bases at random positions, of which a seventh are indels."""
    positions = sorted(random.Random(name).sample(range(14_000_000, 17_000_000), 4300))
    records = (f"chr21 {position} . {'A G' if position % 7 else 'AC A'} . PASS . GT 0/1" for position in positions)
    return federation.write_vcf(name, samples, records)


def write_exome(federation, name):
    positions = [start + offset for start in range(14_000_000, 17_000_000, 5000) for offset in (10, 60, 110)]
    return federation.write_vcf(name, name, (format_snv(position, contig="chr21") for position in positions))


def test_panel_or_exome_needs_targets(federation):
    positions = [start + 200 * index for start in (100_000, 2_500_000) for index in range(25)]
    panel, genome = federation.write_vcf("panel", "P2", map(format_snv, positions)), write_genome(federation, "genome")
    check_registration(federation, [panel], "set targets_path (--targets), or whole_genome (--whole-genome)")
    check_registration(federation, [genome, write_exome(federation, "exome")], "its records lie in clusters")
    check_registration(federation, [genome, federation.write_vcf("gene", "P2", [format_snv(100)])], "one record in")


def test_genome_gvcf_and_structural_file_need_no_targets(federation):
    names = [
        write_genome(federation, "genome"),
        federation.write_vcf("chrY", "P4", [format_snv(9_000_000, "1", "chrY")]),
        federation.write_vcf("gvcf", "P2", ["chr1 100 . A <NON_REF> . . END=200 GT 0/0", format_snv(201)]),
        federation.write_vcf("cnv", "P3", ["chr1 1000 . N <DEL> . PASS END=9000 GT 0/1"]),
    ]
    check_registration(federation, names, None)


def test_updated_summary_is_accepted_once_its_exome_has_targets(federation):
    federation.write_table(
        "capture.bed", *(f"chr21 {start} {start + 150}" for start in range(14_000_000, 17_000_000, 5000))
    )
    names = [write_exome(federation, name) for name in ("P1", "P2")]
    for targets_path, expected_text in [("NA", "file 2 of the summary's manifest"), ("capture.bed", "registered")]:
        federation.write_table(
            "files.tsv", "path targets_path", f"{names[0]} capture.bed", f"{names[1]} {targets_path}"
        )
        federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
        process = register_source(federation, ["--summary", "summary"], whole_genome=False)
        assert (process.returncode == 0) if expected_text == "registered" else (expected_text in process.stderr), (
            process
        )


def test_targets_of_another_assembly_are_refused(federation):
    starts = range(10_000, 60_000, 5000)
    records = [format_snv(start + offset) for start in starts for offset in range(70_010, 70_200, 10)]
    name = federation.write_vcf("panel", "P1", records)
    for shift, expected_text in [(70_000, None), (0, "almost no record in its targets")]:
        federation.write_table("panel.bed", *(f"chr1 {start + shift} {start + shift + 200}" for start in starts))
        check_registration(federation, [name], expected_text, targets="panel.bed")
    federation.write_table("files.tsv", "path targets_path", f"{name} panel.bed")
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    for source in (["--manifest", "files.tsv"], ["--summary", "summary"]):
        assert "almost no record in its targets" in register_source(federation, source, whole_genome=False).stderr


def test_genome_or_exome_can_have_the_targets_of_a_virtual_panel(federation):
    federation.write_table("gene.bed", "chr21 15002000 15002200")
    check_registration(federation, [write_genome(federation, "genome")], None, targets="gene.bed")
    positions = [start + offset for start in range(14_000_000, 44_000_000, 50_000) for offset in (10, 60)]
    name = federation.write_vcf("exome", "P1", (format_snv(position, contig="chr21") for position in positions))
    check_registration(federation, [name], None, targets="gene.bed")


@pytest.mark.parametrize(
    "lines",
    [
        ["chr1 0 3000 gene 0 + 0 3000 0 2 1000,1000, 0,2000,"],
        ["chr1 0 1000 CALLABLE", "chr1 1000 2000 NO_COVERAGE", "chr1 2000 3000 CALLABLE"],
        ["track name=Target_Regions", "chr1 0 3000", 'track name="Missed_Regions"', "chr1 1000 2000"],
    ],
)
def test_targets_omit_the_bases_that_their_file_excludes(federation, lines):
    federation.write_table("panel.bed", *lines)
    expected = {f"chr1:{position}:A:T": "absent" for position in (1000, 2001)}
    expected |= {f"chr1:{position}:A:T": "inconclusive" for position in (1001, 2000)}
    check_verdicts(federation, [federation.write_vcf("P1", "P1", [format_snv(100)])], expected, targets="panel.bed")


def test_sparse_file_covers_no_snv_on_a_contig_with_only_structural_records(federation):
    name = federation.write_vcf("P1", "P1", [format_snv(100), "chr2 1000 . N <DEL> . PASS END=9000 GT 0/1"])
    expected = {"chr1:500000:A:G": "absent", "chr2:500000:A:G": "inconclusive", "chr2:500000:N:<DEL>": "absent"}
    check_verdicts(federation, [name], expected)


@pytest.mark.parametrize("targets", ["none", "panel.bed"])
def test_person_without_snv_file_covers_only_indels(federation, targets):
    federation.write_table("panel.bed", "chr1 0 200000", "chr2 0 200000")
    names = [federation.write_vcf(f"{name}.indels", name, format_indels(range(150, 200_000, 100))) for name in "AB"]
    names.append(federation.write_vcf("A.snvs", "A", map(format_snv, range(100, 200_000, 100))))
    names.append(federation.write_vcf("C", "C", [format_snv(100, contig="chr3")]))
    for source in write_sources(federation, names):
        assert register_source(federation, source, targets=targets).returncode == 0
        other_count = int(targets != "none")
        for allele, expected_count in [("A:G", 1 + other_count), ("AC:A", 2 + other_count)]:
            assert federation.get_result(variant=f"chr1:100010:{allele}")["unlisted_sample_count"] == expected_count
        assert not federation.get_result(region="chr1:100010-100020").get("partly_covered_datasets")


@pytest.mark.parametrize("contig", ["chr1", "chr2"])
def test_snv_file_hides_no_missing_indel_file(federation, contig):
    positions = range(100, 200_000, 100)
    record_lists = {
        "first.snvs": map(format_snv, positions),
        "first.indels": format_indels(position + 50 for position in positions),
        "second.snvs": [format_snv(position + 200_000, contig=contig) for position in positions],
        "second.multiallelic": [
            f"{contig} {position + 200_020} . A G,T . PASS . GT 1/2" for position in positions[::9]
        ],
    }
    names = [federation.write_vcf(name, "P1", records) for name, records in record_lists.items()]
    expected = {f"{contig}:350010:AC:A": "inconclusive", f"{contig}:350010:A:G": "absent", "chr1:50010:AC:A": "absent"}
    check_verdicts(federation, names, expected)


@pytest.mark.parametrize(("remaining_count", "withdrawn_count"), [(8, 1), (3, 5)])
def test_person_who_is_withdrawn_only_by_the_sheet_hides_no_gap(federation, remaining_count, withdrawn_count):
    positions = [*range(100, 100_000, 250), *range(900_000, 1_000_000, 250)]
    names = [
        federation.write_vcf(f"P{index}", f"P{index}", (format_snv(position + index) for position in positions))
        for index in range(remaining_count)
    ]
    people = [f"W{index}" for index in range(withdrawn_count)]
    names += [federation.write_vcf(name, name, map(format_snv, range(150, 1_000_000, 2000))) for name in people]
    federation.write_table("samples.tsv", "sample withdrawn", *(f"{name} yes" for name in people))
    federation.write_table("other.tsv", "sample withdrawn", "P0 yes")
    expected_results = {
        "none": ("absent", len(names)),
        "other.tsv": ("absent", len(names) - 1),
        "samples.tsv": ("inconclusive", 0),
    }
    for source in write_sources(federation, names):
        for sheet_path, expected in expected_results.items():
            assert register_source(federation, source, "--samples", sheet_path).returncode == 0
            result = federation.get_result(variant="chr1:500001:A:G")
            assert (result["verdict"], result["sample_count"]) == expected, (source, sheet_path)
        assert federation.get_result(variant="chr1:50050:A:G")["sample_count"] == remaining_count
    source = write_sources(federation, names, "--samples", "samples.tsv")[-1]
    assert register_source(federation, source, "--samples", "samples.tsv").returncode == 0
    result = federation.get_result(variant="chr1:500001:A:G")
    assert (result["verdict"], result["sample_count"]) == ("inconclusive", 0)


def test_withdrawn_person_hides_no_gap_of_structural_files_beside_genomes(federation):
    names = []
    for name in "ABW":
        positions = (
            range(1000, 1_000_000, 2000)
            if name == "W"
            else [*range(1000, 100_000, 300), *range(900_000, 1_000_000, 300)]
        )
        deletions = (f"chr1 {position} . N <DEL> . PASS END={position + 100} GT 0/1" for position in positions)
        names.append(federation.write_vcf(f"{name}.deletions", name, deletions))
        names.append(federation.write_vcf(f"{name}.snvs", name, map(format_snv, range(100, 1_000_000, 500))))
    federation.write_table("samples.tsv", "sample withdrawn", "W yes")
    for source in write_sources(federation, names):
        assert register_source(federation, source, "--samples", "samples.tsv").returncode == 0
        variants = ("chr1:500500:N:<DEL>", "chr1:500500:A:G")
        verdicts = [federation.get_result(variant=variant)["verdict"] for variant in variants]
        assert verdicts == ["inconclusive", "absent"], source


@pytest.mark.parametrize("samples", ["P1", ""])
def test_deletion_across_a_pseudoautosomal_boundary_counts_once(federation, samples):
    records = ["chrX 5000000 . N <DUP> . PASS END=5010000", "chrY 2700000 . N <DEL> . PASS END=2900000"]
    name = federation.write_vcf("P1", samples, [record + " GT 1" * bool(samples) for record in records])
    expected = {"chrY:2710000-2720000": "inconclusive"}
    expected |= dict.fromkeys(["chrX:2790000-2800000", "chrY:100000-200000"], "absent")
    expected |= dict.fromkeys(["chrY:2700000:N:<DEL>", "chrY:2790000-2800000"], "present")
    federation.write_table("files.tsv", name)
    federation.run_command("summarize", name)
    for source in ([name], [name, "--summaries"]):
        assert register_source(federation, source).returncode == 0
        results = {
            target: federation.get_result(target=target, filter={"variant_types": ["SV"]}) for target in expected
        }
        assert {target: result["verdict"] for target, result in results.items()} == expected
        assert [row["end"] for row in federation.get_result(kind="records", region="chrY")["records"]] == [2_900_000]


def test_file_of_y_covers_only_the_pseudoautosomal_region_of_x(federation):
    name = federation.write_vcf("chrY", "P1", [format_snv(position, "1", "chrY") for position in (50_000, 9_000_000)])
    assert register_source(federation, [name]).returncode == 0
    expected = {"chrX:31000000:A:G": "inconclusive", "chrX:50000:A:G": "present", "chrY:60000:A:G": "absent"}
    assert {target: federation.get_result(target=target)["verdict"] for target in expected} == expected


@pytest.mark.parametrize("calls", ["GT 0/1", "GT ./.", ""])
def test_region_between_breakends_is_inconclusive(federation, calls):
    alleles = [(10_000, "A[chr1:90000["), (90_000, "]chr1:10000]A")]
    records = [f"chr1 {position} . A {allele} . PASS SVTYPE=BND {calls}".strip() for position, allele in alleles]
    names = [federation.write_vcf("P1", "P1" if calls else "", records)]
    expected = {"chr1:60000-61000": "inconclusive", "chr1:91000-92000": "absent", "chr1:9000-11000": "present"}
    check_verdicts(federation, names, expected, filter={"variant_types": ["SV"]})
    result = federation.get_result(region="chr1:60000-61000", filter={"variant_types": ["DEL"]})
    assert result["verdict_reasons"] == ["related_variants"]
    assert federation.get_result(region="chr1:60000-61000", filter={"variant_types": ["INV"]})["verdict"] == "absent"
    assert [row["position"] for row in federation.get_result(kind="records", region="chr1")["records"]] == [
        10_000,
        90_000,
    ]


def test_junction_of_a_withdrawn_person_is_not_related(federation):
    name = federation.write_vcf("cohort", "A B", ["chr1 10000 . A A[chr1:90000[ . PASS SVTYPE=BND GT 0/1 0/0"])
    for source in write_sources(federation, [name]):
        for person, expected in [("A", "absent"), ("B", "inconclusive")]:
            federation.write_table("samples.tsv", "sample withdrawn", *(f"{name} {name == person}" for name in "AB"))
            assert register_source(federation, source, "--samples", "samples.tsv").returncode == 0
            result = federation.get_result(region="chr1:60000-61000", filter={"variant_types": ["SV"]})
            assert result["verdict"] == expected, source


def test_missing_call_without_alternate_allele_is_not_reference(federation):
    calls = [(500, "./. ./."), (600, "./. 0/0"), (700, "0/0 0/0"), (800, "./. 0/1")]
    records = [
        format_snv(100, "0/1 0/0"),
        *(f"chr1 {position} . A . . LowQual . GT {text}" for position, text in calls),
    ]
    expected = dict.fromkeys(["chr1:500:A:G", "chr1:499:CA:C", "chr1:500-500"], "inconclusive")
    expected |= dict.fromkeys(["chr1:501:A:G", "chr1:600:A:G", "chr1:700:A:G", "chr1:400-790"], "absent")
    # A non-reference call without an ALT can be any variant.
    expected["chr1:400-900"] = "inconclusive"
    check_verdicts(federation, [federation.write_vcf("cohort", "A B", records)], expected)
    assert federation.get_result(variant="chr1:600:A:G", pass_only=True)["missing_sample_count"] == 1
    assert [row["position"] for row in federation.get_result(kind="records", region="chr1")["records"]] == [100]


def test_short_maximum_length_counts_no_symbolic_allele_of_unknown_length(federation):
    records = [format_snv(100), "chr1 200 . A <INS> . PASS SVLEN=300 GT 0/1", "chr1 300 . A <DEL> . PASS . GT 0/1"]
    names = [federation.write_vcf("P1", "P1", records)]
    expected = {"chr1:50-150": "present", "chr1:150-250": "absent", "chr1:250-350": "inconclusive"}
    check_verdicts(federation, names, expected, filter={"max_length": 10})


@pytest.mark.parametrize("contig", ["chr1", "chr2"])
def test_changed_panel_file_without_a_record_at_the_target_is_noticed(federation, contig):
    federation.write_table("panel.bed", "chr1 0 100000", "chr2 0 100000")
    names = [federation.write_vcf("P0", "P0", [format_snv(90_000), format_snv(200, contig="chr2")])]
    # A background read of the changed file can hide the bug in one attempt.
    for _ in range(5):
        name = federation.write_vcf("P1", "P1", [format_snv(100)])
        assert register_source(federation, [*names, name], targets="panel.bed").returncode == 0
        assert federation.get_result(variant=f"{contig}:90001:A:G")["verdict"] == "absent"
        federation.write_vcf("P1", "P1", [format_snv(100), format_snv(90_001, contig=contig)])
        assert federation.run_query(variant=f"{contig}:90001:A:G")["state"] == "partial"


@pytest.mark.parametrize("has_snvs", [False, True])
def test_region_that_includes_snvs_needs_coverage_of_small_variants(federation, has_snvs):
    records = ["chr1 1000 . N <DEL> . PASS END=9000 GT 0/1", "chr1 30000 . N <DEL> . PASS END=39000 GT 0/0"]
    names = [federation.write_vcf("cnv", "P1", records)]
    names += [federation.write_vcf("snv", "P1", [format_snv(100)])] * has_snvs
    regions = ["chr1:20000-21000", "chr1:31000-32000"]
    expected = dict.fromkeys(regions, "absent" if has_snvs else "inconclusive")
    check_verdicts(federation, names, expected | {"chr1:2000-3000": "present"})
    check_verdicts(federation, names, expected, filter={"variant_types": ["SNV", "DEL"]})
    check_verdicts(federation, names, expected, filter={"variant_types": ["DEL"]})
    large_deletions = {"variant_types": ["DEL"], "min_length": 50}
    check_verdicts(federation, names, dict.fromkeys(regions, "absent"), filter=large_deletions)
