"""Datasets of many files that each have many contigs."""

import os
import re
from pathlib import Path

from support.federation import start_federation

CONTIG_COUNT = 3366


def get_peak_memory_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


def link_gvcfs(federation, file_count):
    """Returns the rows of a manifest of equal gVCFs, each with every contig of GRCh38."""
    records = [f"chrUn_{index}_decoy 1 . A <NON_REF> . . END=1500 GT 0/0" for index in range(CONTIG_COUNT)]
    name = federation.write_vcf("P", "P", records)
    for index in range(file_count):
        for suffix in ["", ".tbi"]:
            os.link(federation.directory / f"{name}{suffix}", federation.directory / f"P{index}.vcf.gz{suffix}")
    return [f"P{index}.vcf.gz P{index}" for index in range(file_count)]


def test_memory_of_files_with_many_contigs(tmp_path):
    """The documented 3 KiB for each contig are of the largest dataset. A small one takes up to 4."""
    with start_federation(tmp_path) as federation:
        rows = link_gvcfs(federation, 40)
        federation.write_table("all.tsv", "path person", *rows)
        (coordinator,) = federation.get_nodes("coordinator")
        initial_mib = get_peak_memory_mib(coordinator)
        federation.add_dataset("--manifest", "all.tsv")
        kib_per_contig = (get_peak_memory_mib(coordinator) - initial_mib) * 1024 / len(rows) / CONTIG_COUNT
        assert kib_per_contig < 5


def test_gvcfs_with_all_contigs_of_grch38_are_refused_before_they_take_memory(tmp_path):
    with start_federation(tmp_path) as federation:
        rows = link_gvcfs(federation, 500)
        federation.write_table("all.tsv", "path person", *rows)
        process = federation.add_dataset("--manifest", "all.tsv", check=False)
        assert "too_large" in process.stderr and "fedvar summarize" in process.stderr, process.stderr
        assert get_peak_memory_mib(*federation.get_nodes("coordinator")) < 512
        federation.write_table("some.tsv", "path person", *rows[:20])
        federation.add_dataset("--manifest", "some.tsv")
        assert federation.get_result(variant="chrUn_7_decoy:100:A:G")["called_sample_count"] == 20
