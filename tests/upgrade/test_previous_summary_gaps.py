"""A summary that version 0.2 wrote has the gaps of its files, although it stores no clusters for some of them."""

import random
import subprocess

import pytest
from known_bugs.harness import format_snv, start_federation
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
