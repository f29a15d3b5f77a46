"""Summaries whose files, withdrawals or own bytes change, and records that only a whole read sees."""

import os
import shutil
import subprocess

import pytest
from support.federation import format_snv
from support.polling import wait_until

SUMMARIZE = ["summarize", "--manifest", "files.tsv", "--output", "summary"]
SHEET = ["--samples", "samples.tsv"]


def get_verdict(federation, position):
    return federation.get_result(variant=f"chr1:{position}:A:G")["verdict"]


def write_patients(federation, *names):
    for name in names:
        if not (federation.directory / f"{name}.vcf.gz").exists():
            federation.write_vcf(name, name, [format_snv(100 * int(name[1:]))])
    federation.write_table("files.tsv", *(f"{name}.vcf.gz" for name in names))


def test_sites_only_file_is_withdrawn_with_its_person(federation):
    federation.write_vcf("cohort", "P1 P2", [format_snv(100, "0/1 0/1")])
    federation.write_vcf("P1", "", ["chr1 500 . A G . PASS ."])
    federation.write_vcf("P3", "", ["chr1 600 . A G . PASS ."])
    federation.write_table("files.tsv", "path person", "cohort.vcf.gz ", "P1.vcf.gz P1", "P3.vcf.gz P3")
    for withdrawn_name, expected in [
        ("", ["present"] * 2),
        ("P1", ["absent", "present"]),
        ("P3", ["present", "absent"]),
    ]:
        rows = [f"{name} {name == withdrawn_name}" for name in ("P1", "P3")]
        federation.write_table("samples.tsv", "sample withdrawn", *rows)
        if withdrawn_name:
            assert federation.is_refused("--summary", "summary", *SHEET)
            # The summary cannot tell the withdrawn owner's records from those of the other sites-only file.
            for _ in range(8):
                result = federation.get_result(kind="records", region="chr1:500-600")
                assert (result["verdict_reasons"], result["records"]) == (["unverified_datasets"], [])
                assert {get_verdict(federation, position) for position in (500, 600)} == {"inconclusive"}
            assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 1
        federation.run_command(*SUMMARIZE, *SHEET)
        assert "is up to date" in federation.run_command(*SUMMARIZE).stdout
        for source in (["--manifest", "files.tsv"], ["--summary", "summary"]):
            federation.add_dataset(*source, *SHEET)
            assert [get_verdict(federation, position) for position in (500, 600)] == expected, source


def test_rebuild_remembers_withdrawn_person_without_file(federation):
    write_patients(federation, "P1", "P2")
    federation.run_command(*SUMMARIZE)
    write_patients(federation, "P2")
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    federation.run_command(*SUMMARIZE, *SHEET)
    os.truncate(federation.directory / "summary/00000002.fvs", 100)
    federation.write_table("mistyped.tsv", "sample withdrawn", "P01 yes")
    assert federation.run_command(*SUMMARIZE, "--rebuild", "--samples", "mistyped.tsv", check=False).returncode
    federation.run_command(*SUMMARIZE, "--rebuild", *SHEET)
    write_patients(federation, "P1", "P2")
    federation.run_command(*SUMMARIZE)
    federation.add_dataset("--summary", "summary")
    assert [get_verdict(federation, position) for position in (100, 200)] == ["absent", "present"]


def test_update_reads_changed_file_with_equal_size_and_time(federation):
    federation.write_table("files.tsv", "P1.vcf.gz")
    for position in (400, 500):
        name = federation.write_vcf("P1", "P1", map(format_snv, [100, position, 900]), compression_level=0)
        os.utime(federation.directory / name, (10**9, 10**9))
        federation.run_command(*SUMMARIZE)
    federation.add_dataset("--summary", "summary")
    assert get_verdict(federation, 500) == "present"


def test_summary_of_file_that_differs_in_one_call_is_refused(federation):
    samples = " ".join(f"P{index}" for index in range(1000))
    for call in ("0/0", "0/1"):
        calls = {position: (call if position == 1337 else "0/1") + " 0/0" * 999 for position in range(100, 2600)}
        name = federation.write_vcf("cohort", samples, map(format_snv, calls, calls.values()), compression_level=0)
        os.utime(federation.directory / name, (10**9, 10**9))
        if call == "0/0":
            federation.run_command("summarize", name)
    assert "the file content" in federation.add_dataset(name, "--summaries", check=False).stderr
    federation.run_command("summarize", name)
    federation.add_dataset(name, "--summaries")
    assert get_verdict(federation, 1337) == "present"


@pytest.mark.parametrize("cache_ttl_s", [1, 4])
def test_summary_that_is_overwritten_at_equal_size_expires(federation, cache_ttl_s):
    def write_summary(position):
        federation.write_vcf("P1", "P1", map(format_snv, [100, position, 200]))
        federation.run_command(*SUMMARIZE[:-1], position)
        return federation.directory / str(position) / "00000001.fvs"

    federation.run_command("admin", "site", "set", "a", "--cache-ttl-s", cache_ttl_s)
    federation.write_table("files.tsv", "P1.vcf.gz")
    paths_by_size = {}
    for position in range(110, 190):
        new_path = write_summary(position)
        if (path := paths_by_size.setdefault(new_path.stat().st_size, new_path)) != new_path:
            break
    assert path != new_path
    federation.add_dataset("--summary", path.parent.name)
    assert get_verdict(federation, position) == "absent"
    shutil.copyfile(new_path, path)
    wait_until(lambda: federation.run_query(variant=f"chr1:{position}:A:G", timeout_s=5)["state"] == "partial")


def test_bcf_with_local_genotypes(federation):
    header_lines = [
        "##contig=<ID=chr1>",
        '##FORMAT=<ID=LGT,Number=1,Type=String,Description="">',
        '##FORMAT=<ID=LAA,Number=.,Type=Integer,Description="">',
    ]
    records = ["chr1 100 . A G,T . PASS . LGT:LAA 0/1:1 1|1:2 2:1,2 .:."]
    name = federation.write_vcf("cohort", "P1 P2 P3 P4", records, header_lines)
    for arguments in (["view", "-Ob", "-o", "cohort.bcf", name], ["index", "cohort.bcf"]):
        subprocess.run(["bcftools", *arguments], cwd=federation.directory, check=True)
    federation.run_command("summarize", "cohort.bcf")
    for options in ([], ["--summaries"]):
        federation.add_dataset("cohort.bcf", *options)
        result = federation.get_result(variant="chr1:100:A:T")
        assert [result[name] for name in ("carrier_count", "allele_count", "allele_number")] == [2, 3, 5]


@pytest.mark.parametrize("calls", ["0/0 0/0", "0/0 0/0 0/0 0/0"])
def test_wrong_column_count_is_refused_at_any_position(federation, calls):
    for index, position in enumerate([600, 100]):
        records = [format_snv(position, "0/1 0/0 0/0"), format_snv(900, "0/1 0/0 0/0")]
        records.insert(index, f"chr1 500 . A . . PASS . GT {calls}")
        name = federation.write_vcf(index, "P1 P2 P3", records)
        assert "sample columns" in federation.run_command("summarize", name, check=False).stderr
        assert "sample columns" in federation.add_dataset(name, check=False).stderr


@pytest.mark.parametrize(("samples", "record"), [("", "chr1 500 . A G . PASS ."), ("SAMPLE", format_snv(500, "./."))])
def test_renamed_ungenotyped_person_stays_withdrawn(federation, samples, record):
    federation.write_vcf("cohort", "P1 P2", [format_snv(100, "0/1 0/1")])
    federation.write_vcf("own", samples, [record])
    for person, withdrawn_name in [("P3", "P3"), ("LAB-P3", "P3"), ("LAB-P3", "LAB-P3"), ("P3", "P3")]:
        federation.write_table("files.tsv", "path person", "cohort.vcf.gz ", f"own.vcf.gz {person}")
        federation.write_table("samples.tsv", "sample withdrawn", f"{withdrawn_name} yes")
        process = federation.run_command(*SUMMARIZE, *SHEET, check=person == withdrawn_name)
        assert ("have no row in the sample sheet" in process.stderr) == (person != withdrawn_name)
        federation.add_dataset("--summary", "summary", *SHEET)
        assert get_verdict(federation, 500) == "absent"
