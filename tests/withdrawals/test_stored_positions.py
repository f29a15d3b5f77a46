"""The coordinators store no position of a patient's variant."""

import random

import pytest
from support.federation import format_snv
from support.stored_bytes import find_positions, read_contents

POSITIONS = {name: sorted(random.Random(name).sample(range(100_001, 9_000_000, 1024), 40)) for name in ("P1", "P2")}


def test_positions_and_breakpoints_of_patients_are_on_no_disk_of_the_service(federation):
    names, mate_position = [], 7_654_321
    for name, positions in POSITIONS.items():
        breakend = f"chr2 1234567 . N N[chr1:{mate_position}[ . PASS SVTYPE=BND GT 0/1"
        names.append(federation.write_vcf(name, name, [*map(format_snv, positions), breakend]))
    variant = f"chr1:{POSITIONS['P2'][3]}:A:G"
    for consent in ("no", "yes", "no"):
        federation.write_table("samples.tsv", "sample withdrawn", f"P2 {consent}")
        federation.add_dataset(*names, "--samples", "samples.tsv")
    federation.run_command("admin", "backup", "cluster/backup")
    paths = list((federation.directory / "cluster").rglob("*"))
    assert sum(b"P1.vcf.gz" in content for content in read_contents(paths).values()) >= 2
    assert find_positions(paths, [*POSITIONS["P1"], *POSITIONS["P2"], mate_position, 1_234_567]) == []
    assert federation.get_result(variant=variant)["carrier_count"] == 1
    region = f"chr1:{mate_position - 5}-{mate_position + 5}"
    assert federation.get_result(region=region)["verdict"] == "inconclusive"


@pytest.mark.parametrize("shard_length", [50_000, 600])
def test_rounded_positions_do_not_make_shards_overlap(federation, shard_length):
    names = []
    for index in range(3):
        positions = range(shard_length * index + 100, shard_length * (index + 1), 200)
        records = [format_snv(position, "0/1 0/1 0/0") for position in positions]
        names.append(federation.write_vcf(f"shard{index}", "child mother father", records))
    for _ in range(2):
        federation.add_dataset(*names)
