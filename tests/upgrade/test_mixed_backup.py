"""A coordinator of version 0.2 omits the breakend links of a 0.3 registration from its backup."""

import shutil
import subprocess

import pytest
from deployment import SITE_ADDRESSES, Deployment, call_api, wait_until
from test_previous_registrations import SNVS, collect_verdicts, get_result, write_vcf
from test_upgrade import BINARY, NEEDS_PREVIOUS_RELEASE, PREVIOUS_BINARY

pytestmark = NEEDS_PREVIOUS_RELEASE

COORDINATOR_NAMES = ["c0", "c1", "c2"]
DELETIONS = [(position, "<DEL>", "0/1 0/0") for position in (100, 9_500_000)]
JUNCTION_REGION, EMPTY_REGION = "chr1:8000100-8000200", "chr1:9000100-9000200"


@pytest.fixture
def deployment(tmp_path):
    """Has coordinators of version 0.2 and an upgraded worker."""
    (tmp_path / "site").mkdir()
    with Deployment(PREVIOUS_BINARY, tmp_path) as deployment:
        deployment.start_coordinators()
        deployment.binary = BINARY
        deployment.start_site("s1")
        deployment.start_worker()
        deployment.wait_for_coordinators()
        call_api("PUT", "/v1/assemblies/test", {"allow_missing_reference": True})
        call_api("PUT", "/v1/sites/s1", {"url": f"http://{SITE_ADDRESSES['s1']}/", "max_concurrent_reads": 50})
        yield deployment


def register_dataset(name, source, wait_s=60):
    body = {"site": "s1", "assembly": "test", "whole_genome": True, **source}
    return call_api("PUT", f"/v1/datasets/{name}?wait={wait_s}", body)


def write_breakend_sources(directory):
    for name in ("plain", "summarized", "merged"):
        write_vcf(directory, name, [(9_000_000, "]chr1:1001]A", "0/0 0/1"), *DELETIONS, (len(name), "G", "0/1 0/0")])
    (directory / "files.tsv").write_text("merged.vcf.gz")
    for arguments in (["summarized.vcf.gz"], ["--manifest", "files.tsv", "--output", "summary"]):
        subprocess.run([BINARY, "summarize", *arguments], cwd=directory, check=True)
    return {
        "plain": {"files": [{"path": "plain.vcf.gz"}]},
        "summarized": {"files": [{"path": "summarized.vcf.gz", "summary_path": "summarized.vcf.gz.fvs"}]},
        "merged": {"summary_path": "summary"},
    }


def restore_backup(deployment, backup):
    deployment.kill_nodes("worker", *COORDINATOR_NAMES)
    for name in COORDINATOR_NAMES:
        shutil.rmtree(deployment.directory / name)
    deployment.start_coordinators()
    deployment.start_worker()
    deployment.wait_for_coordinators()
    call_api("PUT", "/v1/backup", backup)
    call_api("POST", "/v1/recovery/confirm")


@pytest.mark.parametrize(("coordinator_index", "expected_verdict"), [(0, "absent"), (1, "inconclusive")])
def test_junction_is_not_absent_after_a_restore(deployment, coordinator_index, expected_verdict):
    deployment.restart_node("c0")
    deployment.wait_for_coordinators()
    sources = write_breakend_sources(deployment.directory / "site")
    small_source = {"files": [{"path": write_vcf(deployment.directory / "site", "small", SNVS)}]}
    for name, source in (sources | {"small": small_source}).items():
        assert register_dataset(name, source)["state"] == "active"
    restore_backup(deployment, call_api("GET", "/v1/backup", index=coordinator_index))

    assert collect_verdicts("small", EMPTY_REGION) == {"absent"}
    for name, source in sources.items():
        for variant_type in (None, "SV", "DEL"):
            assert collect_verdicts(name, JUNCTION_REGION, variant_type) == {"inconclusive"}, name
        assert collect_verdicts(name, EMPTY_REGION) == {expected_verdict}, name
        assert get_result(name, None, variant="chr1:9000100:A:G")["verdict"] == "absent", name
        for _ in range(2):
            assert register_dataset(name, source)["state"] == "active"
            assert collect_verdicts(name, JUNCTION_REGION) == {"inconclusive"}, name
            assert collect_verdicts(name, EMPTY_REGION) == {"absent"}, name


def test_registration_taken_over_from_version_0_2_has_no_unknown_links(deployment):
    source = {"files": [{"path": write_vcf(deployment.directory / "site", "calls", [*DELETIONS, *SNVS])}]}
    deployment.kill_nodes("s1")
    deployment.start_site("s1", latency_ms=60_000)
    assert register_dataset("calls", source, wait_s=0)["state"] == "validating"
    deployment.kill_nodes(*COORDINATOR_NAMES, "s1")
    deployment.start_site("s1")
    deployment.start_coordinators()
    deployment.wait_for_coordinators()
    wait_until(lambda: call_api("GET", "/v1/datasets/calls")["state"] != "validating")
    document = call_api("GET", "/v1/datasets/calls")
    assert (document["state"], document.get("registration_id")) == ("active", None), document
    assert collect_verdicts("calls", EMPTY_REGION) == {"absent"}
