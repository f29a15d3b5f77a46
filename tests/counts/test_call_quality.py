"""Checks `calls: high_quality` against the same files after bcftools has set their failing calls to missing."""

import csv
import random
import subprocess

import pytest
from support.sources import register_source, write_sources

HEADER_LINES = [
    "##contig=<ID=chr1>",
    '##FILTER=<ID=q10,Description="">',
    '##INFO=<ID=END,Number=1,Type=Integer,Description="">',
    '##FORMAT=<ID=GT,Number=1,Type=String,Description="">',
    '##FORMAT=<ID=AD,Number=R,Type=Integer,Description="">',
    *(f'##FORMAT=<ID={key},Number=1,Type=Integer,Description="">' for key in ("DP", "GQ", "MIN_DP")),
]
FAILING_CALLS = (
    'FMT/GQ<20 | (FMT/DP<10 & GT!="hap") | FMT/DP<5 | (GT="het" & FMT/AD[*:1]*5<FMT/DP)',
    "FMT/MIN_DP<10",
)
ALLELES = ["A G", "A G", "A G", "ACT A", "A AGG"]
QUALITY_FIELDS = ["low_quality_carrier_count", "unknown_quality_carrier_count"]


def draw_call(generator, genotype):
    depth = generator.choice([4, 5, 9, 10, 30, 30, 30, 30])
    allele_depth = generator.choice([1, 2, 5, 6, 6, 6]) if "1" in genotype else 0
    quality = generator.choice([19, 20, 99, 99, 99, 99, "."])
    return f"{genotype}:{max(depth - allele_depth, 0)},{allele_depth}:{depth}:{quality}"


def draw_records(generator, sites, sample_count):
    genotypes = ["0/0"] * 3 * (sample_count > 1) + ["0/1", "0/1", "1/1", "1", "./."]
    for position, alleles in sites:
        calls = " ".join(draw_call(generator, generator.choice(genotypes)) for _ in range(sample_count))
        yield f"chr1 {position} . {alleles} . {generator.choice(['PASS', 'PASS', 'q10'])} . GT:AD:DP:GQ {calls}"


def draw_gvcf_records(generator, sites):
    start = 1
    for position, alleles in sites:
        for end in sorted({generator.randrange(start, position), position - 1}):
            quality, depth = generator.choice([19, 20, 60, 60]), generator.choice([9, 10, 30, 30])
            yield f"chr1 {start} . A <NON_REF> . . END={end} GT:DP:GQ:MIN_DP 0/0:30:{quality}:{depth}"
            start = end + 1
        yield from draw_records(generator, [(position, alleles)], 1)
        start = position + len(alleles.split()[0])


def remove_failing_calls(federation, name):
    """Returns the name of a BCF file without them."""
    commands = [f"bcftools +setGT -Ou -- -t q -n . -i '{expression}'" for expression in FAILING_CALLS]
    output_name = name.replace(".vcf.gz", "-filtered.bcf")
    script = f"bcftools view -Ou {name} | {' | '.join(commands)} | bcftools view -Ob -o {output_name}"
    subprocess.run(f"{script} && bcftools index {output_name}", shell=True, cwd=federation.directory, check=True)
    return output_name


def run_queries(federation, variants, **options):
    """Returns the counts of each variant, and those of some regions and their rows."""
    answers = []
    for pass_only in (False, True):
        answers += federation.get_result(variants=variants, pass_only=pass_only, **options)["variants"]
        answers += federation.get_result(kind="records", region="chr1", pass_only=pass_only, **options)["records"]
        for start in range(1, 1000, 90):
            answers.append(federation.get_result(region=f"chr1:{start}-{start + 60}", pass_only=pass_only, **options))
    return answers


def select_counts(answer):
    is_count = ("_count", "allele_number", "_frequency", "faf95")
    return {name: value for name, value in answer.items() if name.endswith(is_count) and name not in QUALITY_FIELDS}


@pytest.mark.parametrize("seed", range(2))
def test_counts_equal_those_without_the_failing_calls(federation, seed):
    generator = random.Random(seed)
    sites = [(position, generator.choice(ALLELES)) for position in range(20, 1000, 14)]

    def draw_sites(count):
        return sorted(generator.sample(sites, count))

    files = [
        ("cohort", "A B C D", draw_records(generator, draw_sites(50), 4)),
        ("repeat", "A", draw_records(generator, draw_sites(30), 1)),
        *((name, name, draw_gvcf_records(generator, draw_sites(25))) for name in ("G1", "G2")),
    ]
    names = [federation.write_vcf(*file, header_lines=HEADER_LINES) for file in files]
    variants = [f"chr1:{position}:{alleles.replace(' ', ':')}" for position, alleles in sites]
    variants += [f"chr1:{position + 2}:TGACC:T" for position, _ in sites]
    filtered_names = [remove_failing_calls(federation, name) for name in names]
    federation.add_dataset(*filtered_names)
    expected = run_queries(federation, variants)
    bcf_names = [name.replace(".vcf.gz", ".bcf") for name in names]
    for name, bcf_name in zip(names, bcf_names, strict=True):
        script = f"bcftools view -Ob -o {bcf_name} {name} && bcftools index {bcf_name}"
        subprocess.run(script, shell=True, cwd=federation.directory, check=True)

    for source in [bcf_names, *write_sources(federation, names)]:
        assert register_source(federation, source).returncode == 0
        actual = run_queries(federation, variants, calls="high_quality")
        assert list(map(select_counts, actual)) == list(map(select_counts, expected)), source
        entries = zip(federation.get_result(variants=variants)["variants"], actual, strict=False)
        filtered_count = 0
        for all_calls, high_quality in entries:
            assert [all_calls[name] for name in QUALITY_FIELDS] == [high_quality[name] for name in QUALITY_FIELDS]
            assert all_calls["carrier_count"] == high_quality["carrier_count"] + all_calls["low_quality_carrier_count"]
            if all_calls["carrier_count"] > high_quality["carrier_count"] == 0:
                assert "filtered" in high_quality["verdict_reasons"]
                filtered_count += 1
        assert filtered_count > 0


def test_region_and_combination_count_the_carriers_of_unknown_quality(federation):
    high, unknown, low, reference = "0/1:15,15:30:99", "0/1:.:.:.", "0/1:2,2:4:99", "0/0:30,0:30:99"
    records = [
        f"chr1 100 . A G . PASS . GT:AD:DP:GQ {high} {unknown} {unknown} {low} {reference}",
        f"chr1 200 . A G . PASS . GT:AD:DP:GQ {high} {high} {reference} {reference} {reference}",
        f"chr1 300 . A G . q10 . GT:AD:DP:GQ {reference} {reference} {reference} {unknown} {reference}",
        "chr1 400 . A <DEL> . PASS END=900 GT 0/0 0/0 0/0 0/0 0/1",
    ]
    name = federation.write_vcf("cohort", "A B C D E", records, HEADER_LINES)
    federation.write_table("sheet.tsv", "sample status", "A case", "B case", "C control", "D control", "E control")
    variants = ["chr1:100:A:G", "chr1:200:A:G"]
    for source in write_sources(federation, [name]):
        options = ("--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
        assert register_source(federation, source, *options).returncode == 0
        for request, expected in (
            ({"region": "chr1"}, (5, 3)),
            ({"region": "chr1:200-200"}, (2, 0)),
            ({"region": "chr1", "pass_only": True}, (4, 2)),
            ({"region": "chr1", "min_dosage": 2}, (2, 1)),
            ({"region": "chr1", "people": {"status": ["case"]}}, (2, 1)),
            ({"region": "chr1", "group_by": ["status"]}, (5, 3)),
            ({"variants": variants, "combine": "any"}, (3, 2)),
            ({"variants": variants, "combine": "all"}, (2, 1)),
        ):
            result = federation.get_result(calls="high_quality", **request)
            assert (result["carrier_count"], result["unknown_quality_carrier_count"]) == expected, (source, request)
        assert "unknown_quality_carrier_count" not in federation.get_result(region="chr1")


def test_summary_update_keeps_the_qualities(federation):
    names = []
    for name, quality in (("A", 5), ("B", 99)):
        records = [f"chr1 100 . A G . PASS . GT:DP:GQ 1/1:30:{quality}"]
        names.append(federation.write_vcf(name, name, records, HEADER_LINES))
        federation.write_table("files.tsv", *names)
        federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    federation.add_dataset("--summary", "summary")
    result = federation.get_result(variant="chr1:100:A:G", calls="high_quality")
    assert [result[name] for name in ("carrier_count", "missing_sample_count", *QUALITY_FIELDS)] == [1, 1, 1, 0]


def test_exported_group_does_not_repeat_the_quality_counts_of_its_variant(federation):
    path = federation.write_vcf("cohort", "A B", ["chr1 100 . A G . PASS . GT:DP:GQ 1/1:30:5 1/1:30:."], HEADER_LINES)
    federation.write_table("sheet.tsv", "sample status", "A affected", "B unaffected")
    federation.add_dataset(path, "--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
    output = federation.run_command("query", "count", "chr1:100:A:G", "--group-by=status", "--format=tsv").stdout
    rows = csv.DictReader((line for line in output.splitlines() if not line.startswith("#")), delimiter="\t")
    assert [[row[name] for name in QUALITY_FIELDS] for row in rows] == [["1", "1"], ["", ""], ["", ""]]


@pytest.mark.parametrize("assay", ["merged", "sequenced"])
def test_low_quality_carrier_is_missing_with_any_assay(federation, assay):
    calls = " ".join(["0/1:30"] * 2 + ["0/1:7"] * 6 + ["0/0:30"] * 2)
    name = federation.write_vcf(
        "cohort", " ".join("ABCDEFGHIJ"), [f"chr1 100 . A G . PASS . GT:DP {calls}"], HEADER_LINES
    )
    for source in write_sources(federation, [name]):
        federation.add_dataset(*source, "--replace", "--assay", assay)
        result = federation.get_result(variant="chr1:100:A:G", calls="high_quality")
        assert [result[name] for name in ("missing_sample_count", "carrier_frequency")] == [6, 0.5], source
