"""The coverage that is inferred from records keeps the frequencies of complete files, and blocks no withdrawal."""

import random

import pytest
from support.federation import format_snv
from support.sources import check_verdicts, format_indels, register_source, write_sources


def format_deletion(position):
    return f"chr1 {position} . N <DEL> . PASS END={position + 100} GT 0/1"


def sort_records(records):
    return sorted(records, key=lambda record: int(record.split()[1]))


def check_frequency(federation, names, variant, expected):
    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        assert federation.get_result(variant=variant)["carrier_frequency"] == pytest.approx(expected), source


def test_private_deletion_far_from_common_ones_counts_everybody(federation):
    positions = random.Random(1).sample([*range(1000, 500_000, 200), *range(2_500_000, 3_000_000, 200)], 300)
    names = [
        federation.write_vcf(name, name, map(format_deletion, sorted(positions + [1_500_000] * (name == "A"))))
        for name in "ABCDEFGHIJ"
    ]
    check_frequency(federation, names, "chr1:1500000:N:<DEL>", 0.1)


@pytest.mark.parametrize("shard_starts", [[0], [0, 2_400_000]])
def test_junction_closes_no_gap(federation, shard_starts):
    names = []
    for start in shard_starts:
        records = ["chr1 500 . A A[chr1:2900500[ . PASS SVTYPE=BND GT 0/1"] * (start == 0)
        records += map(format_deletion, range(start + 1000, start + 599_000, 400))
        names.append(federation.write_vcf(f"shard{start}", "A", records))
    check_verdicts(federation, names, {"chr1:1500000:N:<DEL>": "inconclusive"})


@pytest.mark.parametrize("targets", ["none", "panel.bed"])
def test_junction_is_found_beyond_the_last_record(federation, targets):
    federation.write_table("panel.bed", "chr1 0 9000000")
    name = federation.write_vcf("A", "A", ["chr1 500 . A A[chr1:2900500[ . PASS SVTYPE=BND GT 0/1"])
    expected = {"chr1:2800000-2801000": "inconclusive", "chr1:3000000-3001000": "absent"}
    check_verdicts(federation, [name], expected, targets=targets, filter={"variant_types": ["SV"]})


def test_only_indel_of_array_files_has_a_frequency(federation):
    names = []
    for name, genotype in zip("ABCD", ["0/1", "0/0", "0/0", "0/0"], strict=True):
        records = [f"chr1 5550 . AC A . PASS . GT {genotype}", *map(format_snv, range(100, 200_000, 100))]
        names.append(federation.write_vcf(name, name, sort_records(records)))
    check_frequency(federation, names, "chr1:5550:AC:A", 0.25)


def test_snv_of_a_mixed_site_in_an_indel_file_has_a_frequency(federation):
    names = []
    for name in "AB":
        records = format_indels(range(150, 200_000, 600))
        if name == "A":
            records += ["chr1 8270 . A G,ATT . PASS . GT 1/2", f"chr1 70020 . A{'C' * 1200} A . PASS . GT 0/1"]
        names.append(federation.write_vcf(f"{name}.indels", name, sort_records(records)))
        names.append(federation.write_vcf(f"{name}.snvs", name, map(format_snv, range(100, 200_000, 100))))
    check_frequency(federation, names, "chr1:8270:A:G", 0.5)


def test_whole_genome_is_needed_again_only_for_other_files_or_targets(federation):
    names = [federation.write_vcf(name, name, [format_snv(100)]) for name in "ABC"]
    federation.write_table("samples.tsv", "sample withdrawn", "A yes")
    federation.write_table("panel.bed", "chr1 0 1000")
    for source in write_sources(federation, names[:2]):
        assert register_source(federation, source, targets="panel.bed", whole_genome=False).returncode == 0
        assert "--whole-genome" in register_source(federation, source, whole_genome=False).stderr
        assert register_source(federation, source).returncode == 0
        for sheet_path, expected_count in [("none", 2), ("samples.tsv", 1)]:
            process = register_source(federation, source, "--samples", sheet_path, whole_genome=False)
            assert process.returncode == 0, process.stderr
            assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == expected_count
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary", "--samples", "samples.tsv")
    process = federation.add_dataset("--summary", "summary", "--samples", "samples.tsv", whole_genome=False)
    assert process.returncode == 0, process.stderr
    assert register_source(federation, names[:2]).returncode == 0
    assert "--whole-genome" in register_source(federation, names, whole_genome=False).stderr
    federation.write_vcf("A", "A", [format_snv(100), format_snv(200)])
    assert "--whole-genome" in register_source(federation, names[:2], whole_genome=False).stderr


@pytest.mark.parametrize(("record_count", "inside_verdict"), [(3, "inconclusive"), (100, "absent")])
def test_stray_records_do_not_cover_their_chromosome(federation, record_count, inside_verdict):
    records = [format_snv(position) for position in range(100, 300_000, 300)]
    for contig, start in (("chr9", 100_000), ("chrY", 3_000_000)):
        records += [format_snv(start + 300 * index, contig=contig) for index in range(record_count)]
    expected = {"chr9:4000000:A:G": "inconclusive", "chr9:100100:A:G": inside_verdict, "chr9:100300:A:G": "present"}
    expected |= {"chr1:5:A:G": "absent", "chrY:4000000:A:G": "absent"}
    check_verdicts(federation, [federation.write_vcf("A", "A", records)], expected)
