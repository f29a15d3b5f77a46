"""Datasets of many files that each have many contigs."""

import os
import re
from pathlib import Path

from support.federation import start_federation


def get_peak_memory_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


def test_gvcfs_with_all_contigs_of_grch38_are_refused_before_they_take_memory(tmp_path):
    with start_federation(tmp_path) as federation:
        records = [f"chrUn_{index}_decoy 1 . A <NON_REF> . . END=1500 GT 0/0" for index in range(3366)]
        name = federation.write_vcf("P", "P", records)
        rows = [f"P{index}.vcf.gz P{index}" for index in range(500)]
        for index in range(len(rows)):
            for suffix in ["", ".tbi"]:
                os.link(tmp_path / f"{name}{suffix}", tmp_path / f"P{index}.vcf.gz{suffix}")
        federation.write_table("all.tsv", "path person", *rows)
        process = federation.add_dataset("--manifest", "all.tsv", check=False)
        assert "too_large" in process.stderr and "fedvar summarize" in process.stderr, process.stderr
        assert get_peak_memory_mib(*federation.get_nodes("coordinator")) < 512
        federation.write_table("some.tsv", "path person", *rows[:20])
        federation.add_dataset("--manifest", "some.tsv")
        assert federation.get_result(variant="chrUn_7_decoy:100:A:G")["called_sample_count"] == 20
