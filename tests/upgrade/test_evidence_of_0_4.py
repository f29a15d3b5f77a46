"""The datasets of the cluster that `create_evidence_fixture.py` archived, under the rules of evidence version 3."""

import os
from contextlib import contextmanager
from pathlib import Path

import pytest
from create_dataset_fixture import write_table
from create_evidence_fixture import DAILY_BYTE_COUNT, PATIENT_POSITIONS
from deployment import call_api, wait_until
from support.known_bugs import check_promise
from support.stored_bytes import find_positions, read_contents
from test_upgrade import open_archive

ARCHIVE_NAME = "evidence-0.4.tar.xz"
DELETION = "chr1:100000:N:<DEL> END=105000"


@contextmanager
def start_upgraded_cluster(directory):
    with open_archive(directory, ARCHIVE_NAME) as deployment:
        deployment.start_all_nodes()
        yield deployment


def get_dataset(name):
    return call_api("GET", f"/v1/datasets/{name}")


def get_verdict(dataset, variant="chr1:5005:A:G"):
    body = {"kind": "count", "assembly": "GRCh38", "datasets": [dataset], "variant": variant, "timeout_s": 100}
    document = call_api("POST", "/v1/queries?wait=100", body)
    assert document["state"] == "complete", document
    return document["result"]["verdict"]


def wait_for_refusal(directory, name):
    def is_logged():
        lines = (line for path in directory.glob("c?.log") for line in path.read_text().splitlines())
        return any("stays unverified" in line and f"dataset={name} " in line for line in lines)

    wait_until(is_logged)


def test_only_the_datasets_that_the_new_rules_change_lose_their_coverage(tmp_path):
    with start_upgraded_cluster(tmp_path) as deployment:
        assert [get_verdict(name) for name in ("genome", "patients")] == ["absent"] * 2
        assert [get_verdict(name) for name in ("filtered", "filtered-summary", "mistargeted")] == ["inconclusive"] * 3
        for name in ("joint", "joint-summary", "exome", "filtered", "filtered-summary", "mosaic", "rejected"):
            wait_until(lambda name=name: not get_dataset(name)["is_outdated"])
            assert get_verdict(name) == ("inconclusive" if "filtered" in name else "absent"), name
        assert "--assay sequenced" in get_dataset("filtered-summary")["warnings"][0]
        wait_for_refusal(tmp_path, "mistargeted")
        assert get_verdict("mistargeted") == "inconclusive"
        assert [get_verdict(name, DELETION) for name in ("mosaic", "mosaic-summary")] == ["inconclusive"] * 2
        assert get_verdict("mosaic-summary") == "absent" and get_dataset("mosaic-summary")["is_outdated"]

        deployment.run_command("summarize", "--manifest", "mosaic-summary.tsv", "--output", "mosaic-summary")
        output = deployment.run_command("admin", "register-summaries", expected_status=1).stdout
        assert "mosaic-summary is current" in output and get_dataset("mosaic-summary")["assembly"] == "GRCh38"

        write_table(tmp_path / "site/genome.tsv", "genome.vcf.gz", "added.vcf.gz")
        output = deployment.run_command("summarize", "--manifest", "genome.tsv", "--output", "genome").stdout
        assert "2 files, of which 1 were read" in output, output
        paths = [f"{patient}.vcf.gz" for patient in PATIENT_POSITIONS]
        deployment.run_command("dataset", "add", "patients", "--site=s1", "--assembly=GRCh38", *paths)
        assert get_dataset("patients")["cost"]["scanned_byte_count"] == 0


def test_caller_is_recognized_under_another_name_of_its_call_set(tmp_path):
    with start_upgraded_cluster(tmp_path) as deployment:
        wait_until(lambda: get_verdict("array") == "inconclusive")
        assert "PLINK has written it" in get_dataset("array")["warnings"][0]
        for name in ("array-summary", "strelka-summary"):
            deployment.run_command("summarize", "--manifest", f"{name}.tsv", "--output", name)
            deployment.run_command("dataset", "add", name, "--site=s1", "--assembly=GRCh38", "--summary", name)
            assert get_verdict(name) == "inconclusive", name


@pytest.mark.known_bug("files-128", "a summary of 0.4 does not show its caller")
def test_summary_of_an_unrecognized_caller_gives_no_absent_before_its_update(tmp_path):
    with start_upgraded_cluster(tmp_path):
        wait_until(lambda: not get_dataset("strelka-summary")["is_outdated"])
        verdict = get_verdict("strelka-summary")
        check_promise(verdict != "absent", verdict)


def test_first_update_of_a_summary_needs_its_reference(tmp_path):
    with open_archive(tmp_path, ARCHIVE_NAME) as deployment:
        arguments = ["summarize", "--manifest=genome.tsv", "--output=normalized"]
        assert "pass it as --reference" in deployment.run_command(*arguments, expected_status=1).stderr
        assert "of which 0 were read" in deployment.run_command(*arguments, "--reference=reference.fa").stdout
        deployment.run_command(*arguments)


def test_automatic_read_leaves_most_daily_bytes_and_continues_with_more(tmp_path):
    with start_upgraded_cluster(tmp_path):
        wait_for_refusal(tmp_path, "mosaic-summary")
        wait_until(lambda: not any(get_dataset(name)["is_outdated"] for name in ("filtered", "mosaic", "rejected")))
        assert get_dataset("limited")["is_outdated"]
        assert get_verdict("limited", "chr1:5000:A:G") == "present"
        call_api("PATCH", "/v1/sites/slow", {"max_bytes_per_day": 4 * DAILY_BYTE_COUNT})
        wait_until(lambda: not get_dataset("limited")["is_outdated"])


def count_stored_positions(directory):
    positions = [position for positions in PATIENT_POSITIONS.values() for position in positions]
    # LZ4 replaces the first bytes of each integer in a journal. A few of these shorter patterns occur by chance.
    content = b"".join(
        read_contents(
            Path(root, name) for root, _, names in os.walk(directory) for name in names if "ledger" in root
        ).values()
    )
    return sum(position.to_bytes(3) in content for position in positions)


def test_positions_of_patients_leave_the_disks_of_the_coordinators(tmp_path):
    with open_archive(tmp_path, ARCHIVE_NAME) as deployment:
        assert count_stored_positions(tmp_path) > 100
        deployment.start_all_nodes()
        deployment.run_command("admin", "backup", tmp_path / "backup")
        wait_until(lambda: count_stored_positions(tmp_path) < 20)
        assert find_positions([tmp_path / "backup"], PATIENT_POSITIONS["patient0"]) == []
        assert get_verdict("patients", f"chr1:{PATIENT_POSITIONS['patient0'][0]}:A:G") == "present"
