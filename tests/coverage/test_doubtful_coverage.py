"""A file covers only what its pipeline could have shown."""

import random

import pytest
from support.federation import format_snv
from support.sources import check_verdicts, format_indels, register_source, write_sources

PEOPLE = " ".join(f"P{index}" for index in range(60))
PLINK_HEADER = ["##source=PLINKv2.00"]
# Each file's sample, record count and header line.
PIPELINES = [("A", 2, "##source=first"), ("B", 1, "##source=first"), ("C", 1, "##source=second")]


def write_cohort(federation, singleton_period, header_lines=()):
    """Every `singleton_period`th of 1,200 records has one carrier, and each other one has three."""
    generator, records = random.Random(1), []
    for index in range(1, 1201):
        carriers = generator.sample(range(60), 1 if index % singleton_period == 0 else 3)
        records.append(format_snv(10 * index, " ".join("0/1" if column in carriers else "0/0" for column in range(60))))
    return federation.write_vcf("cohort", PEOPLE, records, header_lines)


@pytest.mark.parametrize(
    ("singleton_period", "header_lines", "cause"),
    [(2, PLINK_HEADER, "PLINK"), (101, [], "singletons"), (100, [], None)],
    ids=["plink", "filtered", "sequenced"],
)
def test_doubtful_cohort_covers_only_its_alleles_until_its_assay_is_declared(
    federation, singleton_period, header_lines, cause
):
    for source in write_sources(federation, [write_cohort(federation, singleton_period, header_lines)]):
        process = register_source(federation, source, "--assay", "none")
        output = process.stdout + process.stderr
        assert process.returncode == 0 and ("--assay sequenced" in output) == bool(cause), output
        assert not cause or cause in output
        assert federation.get_result(variant="chr1:5005:A:G")["verdict"] == ("inconclusive" if cause else "absent")
        assert federation.get_result(variant="chr1:5010:A:G")["carrier_count"] == 3
        assert register_source(federation, source, "--assay", "sequenced").returncode == 0
        assert federation.get_result(variant="chr1:5005:A:G")["verdict"] == "absent"


def test_one_long_deletion_gives_no_structural_coverage(federation):
    deletion = f"chr1 5000 . A{'C' * 1200} A . PASS . GT 0/1"
    records = [format_snv(100), *format_indels([200])]
    names = [federation.write_vcf(f"P{index}", f"P{index}", records + [deletion] * (index == 0)) for index in range(3)]
    query = "chr1:50000:N:<DEL> END=150000"
    federation.add_dataset(names[0])
    assert federation.get_result(variant=query)["verdict"] == "absent"
    process = federation.add_dataset(*names)
    assert "=cnv" in process.stdout + process.stderr
    assert federation.get_result(variant=query)["verdict"] == "inconclusive"
    check_verdicts(federation, names, {query: "inconclusive", "chr1:300:A:G": "absent"})


@pytest.mark.parametrize(("deletion_count", "expected"), [(2, "inconclusive"), (3, "absent")])
def test_joint_file_needs_a_long_deletion_for_each_person(federation, deletion_count, expected):
    records = [
        f"chr1 {5000 * (index + 1)} . A{'C' * 1200} A . PASS . GT 0/1 0/0 0/0" for index in range(deletion_count)
    ]
    names = [federation.write_vcf("trio", "A B C", [format_snv(100, "0/1 0/0 0/0"), *records])]
    check_verdicts(federation, names, {"chr1:50000:N:<DEL> END=150000": expected})


@pytest.mark.parametrize("key", ["RGQ", "GQX"])
def test_reference_call_without_confidence_is_no_witness(federation, key):
    records = [f"chr1 {position} . A . . . . GT:DP:{key} 0/0:8:{quality}" for position, quality in [(10, 0), (20, 40)]]
    names = [federation.write_vcf("P1", "P1", [*records, format_snv(30)])]
    check_verdicts(federation, names, {"chr1:10:A:G": "inconclusive", "chr1:20:A:G": "absent"})


def test_quality_of_a_carrier_follows_only_from_its_own_reads(federation):
    calls = {
        10: ("GT:AD:DP:GQ 0/1:15,0,15:30:99", 1),
        20: ("GT:AD:DP:GQ 0/1:29,1:30:99", 0),
        30: ("GT:GQ:DPI 0/1:99:3", 0),
        40: ("GT:GQ:LAA:LAD 0/1:99:1:2,2", 0),
        50: ("GT:GQ:AD 0/1:99:15,15", 1),
    }
    records = [f"chr1 {position} . A G . PASS . {fields}" for position, (fields, _) in calls.items()]
    for source in write_sources(federation, [federation.write_vcf("P1", "P1", records)]):
        assert register_source(federation, source).returncode == 0
        for position, (fields, expected_count) in calls.items():
            result = federation.get_result(variant=f"chr1:{position}:A:G", calls="high_quality")
            assert result["carrier_count"] == expected_count, (source, fields)


def test_structural_call_with_reads_and_reference_genotype_is_possible(federation):
    verdicts_by_fields = {
        "GT:DR:DV 0/0:40:4": "inconclusive",
        "GT:PR:SR 0/0:40,0:30,3": "inconclusive",
        "GT:XR 0/0:4": "inconclusive",
        "GT:DR:DV 0/0:40:0": "absent",
        "GT:GQ 0/0:50": "absent",
    }
    spans = [(100_000 * index, 100_000 * index + 5000) for index in range(1, 6)]
    records = [
        f"chr1 {start} . N <DEL> . PASS SVTYPE=DEL;END={end} {fields}"
        for (start, end), fields in zip(spans, verdicts_by_fields, strict=True)
    ]
    targets = [f"chr1:{start}:N:<DEL> END={end}" for start, end in spans]
    names = [federation.write_vcf("P1", "P1", records)]
    check_verdicts(federation, names, dict(zip(targets, verdicts_by_fields.values(), strict=True)))


def test_declared_classes_give_a_summary_no_more_coverage_than_its_files(federation):
    name = federation.write_vcf("P1", "P1", ["chr1 1000 . N <DEL> . PASS SVTYPE=DEL;END=5000 GT 0/1"])
    for source in write_sources(federation, [name]):
        assert register_source(federation, source).returncode == 0
        call_set = federation.service.administer("GET", "/v1/datasets/lab", None)["call_sets"][0]["name"]
        assert register_source(federation, source, "--call-set-classes", f"{call_set}=substitution").returncode == 0
        result = federation.get_result(variant="chr1:9000:A:G")
        assert (result["verdict"], result["sample_count"]) == ("inconclusive", 0), source


def test_targets_that_state_another_assembly_are_refused(federation):
    name = federation.write_vcf("P1", "P1", [format_snv(100)])
    for header, interval, is_refused in [
        ('track name="Covered" db=hg19', "chr1\t0\t200", True),
        ("@HD\tVN:1.6\n@SQ\tSN:chr1\tLN:249250621", "chr1\t1\t200\t+\ta", True),
        ('track name="Covered" db=hg38', "chr1\t0\t200\tlifted_from_hg19", False),
        ("# lifted from hg19 to hg38", "chr1\t0\t200", False),
    ]:
        (federation.directory / "capture.bed").write_text(f"{header}\n{interval}\n")
        process = federation.add_dataset(name, "--targets", "capture.bed", check=False)
        assert ("states assembly GRCh37" in process.stderr, process.returncode != 0) == (is_refused,) * 2, header


@pytest.mark.parametrize(("database", "is_refused"), [("hg19", True), ("hg38", False)])
def test_summary_keeps_the_assembly_that_its_targets_state(federation, database, is_refused):
    (federation.directory / "capture.bed").write_text(f"track db={database}\nchr1\t0\t200\n")
    name = federation.write_vcf("P1", "P1", [format_snv(100)])
    federation.write_table("files.tsv", "path targets_path", f"{name} capture.bed")
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    process = federation.add_dataset("--summary", "summary", whole_genome=False, check=False)
    assert ("states assembly GRCh37" in process.stderr, process.returncode != 0) == (is_refused,) * 2, process.stderr


def register_reference(federation, sequences):
    path, offset, index_lines = federation.directory / "reference.fa", 0, []
    with path.open("w") as file:
        for name, sequence in sequences.items():
            offset += file.write(f">{name}\n")
            index_lines.append(f"{name} {len(sequence)} {offset} {len(sequence)} {len(sequence) + 1}")
            offset += file.write(f"{sequence}\n")
    federation.write_table("reference.fa.fai", *index_lines)
    federation.service.register_resource("assemblies/GRCh38", {"reference_url": path.as_uri()})


def list_sources(federation, names):
    federation.write_table("files.tsv", *names)
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary", "--reference", "reference.fa")
    return [names, ["--summary", "summary"]]


def test_line_without_an_alternate_is_no_witness_of_another_base(federation):
    register_reference(federation, {"chr1": "ACGT" * 100})
    lines = ["3 . A . . . . GT 0/0", "7 . A A . . . GT 0/0", "11 . G . . . . GT 1/1", "15 . G . . . . GT 0/0"]
    records = [*(f"chr1 {line}" for line in lines), *(format_snv(position) for position in range(101, 400, 4))]
    for source in list_sources(federation, [federation.write_vcf("P1", "P1", records)]):
        assert register_source(federation, source).returncode == 0
        results = [federation.get_result(variant=f"chr1:{position}:G:A") for position in (3, 7, 11, 15)]
        assert [result["verdict"] for result in results] == ["inconclusive"] * 3 + ["absent"], source
        assert [results[index]["called_sample_count"] for index in (0, 2, 3)] == [0, 0, 1], source


def test_pseudoautosomal_call_without_copies_is_homozygous(federation):
    register_reference(federation, {"chrX": "A" * 156_040_895})
    positions = (1_000_000, 5_000_000)
    records = [f"chrX {start} . A <DEL> . PASS END={start + 4000} GT:CN 1:0 0:2" for start in positions]
    header_lines = ['##INFO=<ID=END,Number=1,Type=Integer,Description="">']
    for source in list_sources(federation, [federation.write_vcf("segments", "A B", records, header_lines)]):
        assert register_source(federation, source).returncode == 0
        entries = federation.get_result(variants=[f"chrX:{start}:A:<DEL>" for start in positions])["variants"]
        assert [(entry["homozygous_count"], entry["allele_count"]) for entry in entries] == [(1, 2), (0, 1)], source
    (federation.directory / "reference.fa").unlink()


def test_pseudoautosomal_call_needs_the_diploid_depth(federation):
    register_reference(federation, {"chrX": "A" * 156_040_895, "chrY": "A" * 100_000})
    loci = [("chrX", 50_000), ("chrX", 5_000_000), ("chrX", 155_800_000), ("chrY", 60_000)]
    records = [f"{contig} {position} . A G . PASS . GT:DP:GQ 1/1:8:24 0/0:8:24 0/1:30:90" for contig, position in loci]
    federation.write_table("sheet.tsv", "sample sex", "A male", "B male", "C female")
    for source in list_sources(federation, [federation.write_vcf("trio", "A B C", records)]):
        assert register_source(federation, source, "--samples=sheet.tsv", "--sex-column=sex").returncode == 0
        variants = [f"chrX:{position}:A:G" for _, position in loci]
        entries = federation.get_result(variants=variants, calls="high_quality")["variants"]
        counts = [(entry["carrier_count"], entry["called_sample_count"]) for entry in entries]
        assert counts == [(1, 1), (2, 3), (1, 1), (1, 1)], source
    (federation.directory / "reference.fa").unlink()


def test_carriers_refuses_an_accession_of_another_assembly_than_its_reference(federation):
    register_reference(federation, {"chrX": "A" * 156_040_895})
    list_sources(federation, [federation.write_vcf("P1", "P1", [format_snv(5_000_000, "0/1", "chrX")])])
    options = ["--summary", "summary", "--manifest", "files.tsv", "--reference", "reference.fa"]
    assert "P1" in federation.run_command("carriers", "NC_000023.11:g.5000000A>G", *options).stdout
    refusal = federation.run_command("carriers", "NC_000023.10:g.5000000A>G", *options, check=False)
    assert (refusal.stdout, "not a sequence of assembly GRCh38" in refusal.stderr) == ("", True)
    (federation.directory / "reference.fa").unlink()


def test_call_on_x_counts_beside_an_uncalled_block_on_y(federation):
    register_reference(federation, {"chrX": "A" * 156_040_895, "chrY": "A" * 100_000})
    records = [
        "chrX 10001 . A <NON_REF> . . END=100000 GT:DP 0/0:30",
        "chrY 10001 . A <NON_REF> . . END=89999 GT:DP 0/0:0",
        "chrY 90000 . A G,<NON_REF> . PASS . GT:DP 0/1:30",
    ]
    for source in list_sources(federation, [federation.write_vcf("P1", "P1", records)]):
        assert register_source(federation, source).returncode == 0
        result = federation.get_result(variant="chrX:50000:A:G")
        assert (result["verdict"], result["called_sample_count"]) == ("absent", 1), source
    (federation.directory / "reference.fa").unlink()


@pytest.mark.parametrize("has_reference", [False, True])
def test_indel_across_a_pseudoautosomal_boundary_has_the_counts_of_its_row(federation, has_reference):
    if has_reference:
        register_reference(
            federation, {"chrX": "A" * 2_781_479 + "C" * 1000, "chrY": "N" * 2_781_479 + "GT" + "C" * 200_000}
        )
    deletion = "chrY 2781478 . AAGT A . PASS . GT 0/1"
    records_by_person = {"A": [deletion], "B": ["chrY 2900000 . C G . PASS . GT 1/1"], "C": []}
    names = [
        federation.write_vcf(name, name, ["chrX 100000 . A G . PASS . GT 0/1", *records])
        for name, records in records_by_person.items()
    ]
    federation.add_dataset(*names)
    result = federation.get_result(variant="chrY:2781478:AAGT:A")
    [row] = federation.get_result(kind="records", region="chrY:2781480-2781500")["records"]
    names = ("carrier_count", "sample_count", "missing_sample_count", "unlisted_sample_count")
    assert [result[name] for name in names] == [row[name] for name in names] == [1, 2, 0, 1]


def format_symbolic(position, alt, info):
    return f"chr1 {position} . N {alt} . PASS {info} GT 0/1"


def test_unknown_symbolic_allele_shows_no_class_of_its_caller(federation):
    loss_of_heterozygosity = format_symbolic(100, "<LOH>", "SVTYPE=LOH;END=900")
    deletions = [format_symbolic(start, "<DEL>", f"END={start + 20_000}") for start in range(10**5, 10**6, 30_000)]
    expected = {
        "chr1:5000:N:<DEL> END=5200": "inconclusive",
        "chr1:5000:N:<INV> END=25000": "inconclusive",
        "chr1:5000:N:<DEL> END=25000": "absent",
        "chr1:100:N:<LOH>": "present",
    }
    check_verdicts(federation, [federation.write_vcf("cnv", "A", [loss_of_heterozygosity, *deletions])], expected)
    expected["chr1:5000:N:<DEL> END=25000"] = "inconclusive"
    check_verdicts(federation, [federation.write_vcf("loh", "A", [loss_of_heterozygosity])], expected)


def test_caller_of_mobile_elements_covers_only_insertions(federation):
    records = [format_symbolic(position, "<INS:ME:ALU>", "SVTYPE=ALU;SVLEN=281") for position in (100, 90_000)]
    names = [federation.write_vcf("A", "A", records)]
    expected = {"chr1:5000:N:<INS:ME:ALU>": "absent", "chr1:5000:N:<INV> END=9000": "inconclusive"}
    check_verdicts(federation, names, expected)
    check_verdicts(federation, names, {"chr1:5000-9000": "inconclusive"}, filter={"variant_types": ["BND"]})


@pytest.mark.parametrize(
    ("record_count", "base_count", "expected"),
    [(999, 10_000, "absent"), (1000, 9999, "absent"), (1000, 10_000, "inconclusive")],
)
def test_targets_of_a_large_call_set_need_a_record_on_their_contig(federation, record_count, base_count, expected):
    federation.write_table("kit.bed", "chr1 0 100000", f"chr2 0 {base_count}", "chrM 0 16569")
    records = [format_snv(10 * index + 10) for index in range(record_count)]
    names = [federation.write_vcf(name, name, records, ["##source=first"]) for name in "AB"]
    # Another pipeline has called those contigs, for other loci.
    federation.write_table("panel.bed", "chr2 8000 9000", "chrM 8000 9000")
    other_records = [format_snv(8860, "1/1", contig) for contig in ("chr2", "chrM")]
    federation.add_dataset(federation.write_vcf("C", "C", other_records), "--targets", "panel.bed", dataset_id="panel")
    expected_verdicts = {"chr1:5:A:G": "absent", "chr2:3243:A:G": expected, "chrM:3243:A:G": "inconclusive"}
    check_verdicts(federation, names, expected_verdicts, targets="kit.bed")
    assert federation.get_result(variant="chrM:8860:A:G")["carrier_frequency"] == 1


def test_mitochondrial_records_of_one_pipeline_give_another_no_coverage(federation):
    federation.write_table("kit.bed", "chr1 0 100000", "chrM 0 16569")
    records = [format_snv(100), format_snv(8860, "1/1", "chrM")]
    names = [federation.write_vcf(name, name, records[:count], [source]) for name, count, source in PIPELINES]
    for source in write_sources(federation, names):
        assert register_source(federation, source, targets="kit.bed").returncode == 0
        assert federation.get_result(variant="chrM:8860:A:G")["carrier_frequency"] == 0.5
