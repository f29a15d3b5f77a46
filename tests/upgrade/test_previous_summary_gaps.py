"""A summary that version 0.2 wrote has the gaps of its files, although it stores no clusters for some of them."""

import random
import subprocess

import pytest
import urllib3
from support.federation import format_snv, start_federation
from test_upgrade import NEEDS_PREVIOUS_RELEASE, PREVIOUS_BINARY

pytestmark = NEEDS_PREVIOUS_RELEASE
CONTIG_LENGTH = 20_000_000


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("gaps")) as federation:
        federation.write_table("samples.tsv", "sample withdrawn", "A yes")
        yield federation


def draw_positions(seed, mean_distance, gap=range(0)):
    positions = random.Random(seed).sample(range(100, CONTIG_LENGTH, 2), CONTIG_LENGTH // mean_distance)
    return sorted(position for position in positions if position not in gap)


def format_deletion(position, calls):
    return f"chr1 {position} . N <DEL> . PASS SVTYPE=DEL;END={position + 2000} GT {calls}"


def format_indel(position, calls):
    return f"chr1 {position} . AC A . PASS . GT {calls}"


def format_site(position, _):
    return f"chr1 {position} . A G . PASS ."


def format_reference_calls(position, _):
    return format_snv(position, "0/0 0/0 0/1")


END, MIDDLE = range(11_000_000, CONTIG_LENGTH), range(4_000_000, 16_000_000)
# Each file has its samples, its format of records, the mean distance between them, and perhaps a gap.
DATASETS = {
    "truncated-genome": [("A", format_snv, 1000), ("B", format_snv, 2500, END), ("C", format_snv, 2500, MIDDLE)],
    "joint-file": [("A", format_snv, 1000), ("B C D", format_reference_calls, 2500, END)],
    "sites-only-file": [("A", format_deletion, 10_000), ("", format_site, 2500, END)],
    "truncated-snv-file": [("A", format_snv, 1000), ("B", format_snv, 1000, END), ("B", format_indel, 8000)],
    "truncated-indel-file": [("A", format_snv, 1000), ("B", format_snv, 1000), ("B", format_indel, 8000, END)],
    "missing-snv-file": [("A", format_snv, 1000), ("B", format_indel, 8000)],
    "sparse-files": [
        ("A", format_snv, 40_000),
        *((name, format_snv, 20_000, MIDDLE) for name in "BCD"),
        *((name, format_snv, 500, range(300_000, CONTIG_LENGTH)) for name in "EF"),
    ],
    "structural-files": [
        *((name, format_snv, 1000) for name in "ABC"),
        *((name, format_deletion, 15_000, END) for name in "ABC"),
    ],
}


def collect_answers(federation):
    positions = range(100_001, CONTIG_LENGTH + 1_000_000, 250_000)
    variants = [f"chr1:{position}:A:{alternate}" for position in positions for alternate in ("G", "<DEL>")]
    results = federation.get_result(variants=variants)["variants"]
    results += [federation.get_result(region=f"chr1:{start}-{start + 10}") for start in positions[::10]]
    return [(result["verdict"], result.get("sample_count")) for result in results]


def compare_with_files(federation, name, files):
    """Returns the answers of the summary and of the files, without and with a withdrawal."""
    paths = []
    for index, (samples, format_record, *distribution) in enumerate(files):
        records = [format_record(position, "0/1") for position in draw_positions(f"{name}{index}", *distribution)]
        paths.append(federation.write_vcf(f"{name}-{index}", samples, records))
    federation.write_table("files.tsv", *paths)
    command = [PREVIOUS_BINARY, "summarize", "--manifest", "files.tsv", "--output", name]
    subprocess.run(command, cwd=federation.directory, check=True)
    actual, expected = [], []
    for source, answers in [(["--summary", name], actual), (paths, expected)]:
        for sheet in ("none", "samples.tsv"):
            federation.add_dataset(*source, "--replace", "--samples", sheet)
            answers += collect_answers(federation)
        federation.run_command("dataset", "remove", "lab")
    return actual, expected


@pytest.mark.parametrize("name", DATASETS)
def test_summary_has_the_gaps_of_its_files(federation, name):
    actual, expected = compare_with_files(federation, name, DATASETS[name])
    assert actual == expected


def test_missing_indel_file_or_shard_is_not_covered(federation):
    """B has no file of indels, C lacks one shard, and D has both types in one file."""
    snvs, indels = range(100, 200_001, 100), range(150, 200_000, 500)
    shards = {"A": [indels], "B": [], "C": [indels[:160], indels[240:]]}
    records = sorted([(position, format_snv) for position in snvs] + [(position, format_indel) for position in indels])
    paths = [federation.write_vcf("D", "D", [format_record(position, "0/1") for position, format_record in records])]
    for name in shards:
        paths.append(federation.write_vcf(name, name, map(format_snv, snvs)))
        for index, shard in enumerate(shards[name]):
            paths.append(federation.write_vcf(f"{name}{index}", name, [format_indel(start, "0/1") for start in shard]))
    command = [PREVIOUS_BINARY, "summarize", "--manifest", federation.write_table("files.tsv", *paths)]
    subprocess.run([*command, "--output", "types"], cwd=federation.directory, check=True)
    expected = {"chr1:50001:A:AT": 3, "chr1:100001:A:AT": 2, "chr1:150001:A:AT": 3, "chr1:100001:A:T": 4}
    for source in (paths, ["--summary", "types"]):
        for withdrawn_count, sheet in enumerate(["none", "samples.tsv"]):
            federation.add_dataset(*source, "--samples", sheet)
            actual = {variant: federation.get_result(variant=variant)["sample_count"] for variant in expected}
            federation.run_command("dataset", "remove", "lab")
            assert actual == {variant: count - withdrawn_count for variant, count in expected.items()}


def test_truncated_genome_does_not_multiply_reads(federation):
    generator, samples = random.Random(1), " ".join(f"P{index}" for index in range(1000))
    calls = [" ".join(generator.choices(["0/0", "0/1"], k=1000)) for _ in range(50)]
    records = [format_snv(position, generator.choice(calls)) for position in range(100, 10_000_000, 2000)]
    names = [federation.write_vcf("cohort", samples, records, compression_level=1)]
    names.append(federation.write_vcf("B", "B", map(format_snv, range(100, 10_000_000, 1200))))

    def measure_read_size(name, end):
        genome = federation.write_vcf(name, name, map(format_snv, range(100, end, 1200)))
        manifest = federation.write_table(f"{name}.tsv", *names, genome)
        command = [PREVIOUS_BINARY, "summarize", "--manifest", manifest, "--output", name]
        subprocess.run(command, cwd=federation.directory, check=True)
        federation.add_dataset("--summary", name, dataset_id=name)
        initial_byte_count = federation.get_counters()["byte_count"]
        request = {"kind": "exists", "region": "chr1", "filter": {"variant_types": ["INDEL"]}, "datasets": [name]}
        assert federation.get_result(**request)["verdict"] != "present"
        read_size = federation.get_counters()["byte_count"] - initial_byte_count
        federation.run_command("dataset", "remove", name)
        return read_size

    whole_size, truncated_size = measure_read_size("whole", 10_000_000), measure_read_size("truncated", 8_500_000)
    assert truncated_size < 3 * whole_size


def test_rows_beside_a_truncated_genome_equal_those_of_the_files(federation):
    """The rows of the cohort have lists, bitmaps and remainders of people, in a stratum that the gaps divide."""
    generator, samples = random.Random(1), " ".join(f"P{index}" for index in range(200))
    calls = [" ".join(generator.choices(["0/0", "0/1", "./."], [weight, 1, 1], k=200)) for weight in (1, 5, 100)]
    records = [format_snv(position, generator.choice(calls)) for position in range(100, 500_000, 100)]
    paths = [federation.write_vcf("cohort", samples, records)]
    paths.append(federation.write_vcf("trio", "A B C", [format_reference_calls(100 * n, "") for n in range(1, 2000)]))
    command = [PREVIOUS_BINARY, "summarize", "--manifest", federation.write_table("files.tsv", *paths)]
    subprocess.run([*command, "--output", "rows"], cwd=federation.directory, check=True)
    rows = []
    for source in (["--summary", "rows"], paths):
        federation.add_dataset(*source)
        rows.append(federation.get_result(kind="records", region="chr1:195000-205000")["records"])
        federation.run_command("dataset", "remove", "lab")
    assert rows[0] == rows[1] != []


def test_large_summary_is_sampled(federation):
    """The SNVs of B are too dense for the sample, the indel file of C is truncated, and the cohort has none."""
    generator = random.Random(1)
    calls = [" ".join(generator.choices(["0/0", "0/1", "1/1", "./."], k=500)) for _ in range(3)]
    records = [format_snv(position, generator.choice(calls)) for position in range(101, CONTIG_LENGTH, 400)]
    paths = [federation.write_vcf("cohort", " ".join(f"P{index}" for index in range(500)), records, (), 1)]
    for name, gap in {"B": range(0), "C": END}.items():
        paths.append(federation.write_vcf(name, name, map(format_snv, draw_positions(name, 200))))
        records = [format_indel(position, "0/1") for position in draw_positions(name, 4000, gap)]
        paths.append(federation.write_vcf(f"{name}-indels", name, records))
    federation.write_table("files.tsv", *paths)
    command = [PREVIOUS_BINARY, "summarize", "--manifest", "files.tsv", "--output", "large"]
    subprocess.run(command, cwd=federation.directory, check=True)
    assert (federation.directory / "large/00000001.fvs").stat().st_size > 12 << 20
    federation.add_dataset("--summary", "large")
    byte_count = federation.get_counters()["byte_count"]
    assert federation.get_result(variant="chr1:501:A:G")["verdict"] == "present"
    byte_count = federation.get_counters()["byte_count"] - byte_count
    expected = {"chr1:5000003:A:T": 502, "chr1:5000003:A:AT": 2, "chr1:15000003:A:T": 502, "chr1:15000003:A:AT": 1}
    for source in (["--summary", "large"], paths):
        federation.add_dataset(*source)
        actual = {variant: federation.get_result(variant=variant)["sample_count"] for variant in expected}
        federation.run_command("dataset", "remove", "lab")
        assert actual == expected
    assert byte_count < 7 << 20


def test_sample_of_a_large_summary_leaves_no_false_gap(federation):
    """Most pages have no row of a given genome. G0 is truncated."""
    generator = random.Random(1)
    calls = [" ".join(generator.choices(["0/0", "0/1", "1/1", "./."], k=500)) for _ in range(3)]
    records = [format_snv(position, generator.choice(calls)) for position in range(101, CONTIG_LENGTH, 400)]
    paths = [federation.write_vcf("cohort", " ".join(f"P{index}" for index in range(500)), records, (), 1)]
    for index in range(4):
        # Each genome has too many clusters for version 0.2 to store them.
        starts = range(100 + 2 * index, END.start if index == 0 else CONTIG_LENGTH, 12_000)
        positions = [start + offset for start in starts for offset in range(0, 1500, 10)]
        paths.append(federation.write_vcf(f"G{index}", f"G{index}", map(format_snv, positions), (), 1))
    command = [PREVIOUS_BINARY, "summarize", "--manifest", federation.write_table("files.tsv", *paths)]
    subprocess.run([*command, "--output", "genomes"], cwd=federation.directory, check=True)
    positions = range(100_003, CONTIG_LENGTH - 100_000, 40_000)
    federation.add_dataset("--summary", "genomes")
    results = federation.get_result(variants=[f"chr1:{position}:A:T" for position in positions])["variants"]
    federation.run_command("dataset", "remove", "lab")
    assert [result["sample_count"] for result in results] == [504 - (position in END) for position in positions]


def test_unread_mates_of_another_shard_leave_the_site_complete(federation):
    records = {key: [f"{key} 100 . A <DEL> . PASS END=900 GT 0/1"] for key in ("chr1", "chr2")}
    paths = [federation.write_vcf(key, "A", records[key]) for key in records]
    for path in paths:
        subprocess.run([PREVIOUS_BINARY, "summarize", path], cwd=federation.directory, check=True)
    files = [{"path": path, "summary_path": f"{path}.fvs"} for path in paths]
    with federation.start_site("b"):
        body = {"site": "b", "assembly": "GRCh38", "files": files, "whole_genome": True}
        assert federation.service.administer("PUT", "/v1/datasets/shards?wait=60", body)["state"] == "active"
        fault = {"kind": "hang", "path_suffix": "chr2.vcf.gz.fvs"}
        assert urllib3.request("PUT", f"{federation.control_urls['b']}/fault", json=fault).status < 300
        document = federation.run_query(region="chr1:2000-3000", filter={"variant_types": ["SV"]}, timeout_s=10)
        federation.run_command("dataset", "remove", "shards")
    assert (document["state"], document["result"]["verdict"]) == ("complete", "inconclusive"), document
