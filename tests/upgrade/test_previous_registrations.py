"""Datasets that version 0.2 registered or summarized get the answers of today's rules."""

import subprocess
from contextlib import contextmanager

import pytest
from deployment import SITE_ADDRESSES, Deployment, call_api
from test_upgrade import BINARY, NEEDS_PREVIOUS_RELEASE, PREVIOUS_BINARY

pytestmark = NEEDS_PREVIOUS_RELEASE

COLUMNS = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT A B"
SNVS = [(position, "G", "0/1 0/0") for position in range(500, 10_000_000, 500)]


def write_vcf(directory, name, records, status="PASS"):
    lines = [f"chr1 {position} . A {allele} . {status} . GT {calls}" for position, allele, calls in sorted(records)]
    (directory / f"{name}.vcf").write_text("\n".join(["##fileformat=VCFv4.2", COLUMNS, *lines, ""]).replace(" ", "\t"))
    subprocess.run(["bgzip", f"{name}.vcf"], cwd=directory, check=True)
    subprocess.run(["tabix", f"{name}.vcf.gz"], cwd=directory, check=True)
    return f"{name}.vcf.gz"


def start_cluster(deployment):
    deployment.start_site("s1")
    deployment.start_coordinators()
    deployment.start_worker()
    deployment.wait_for_coordinators()


@contextmanager
def start_upgraded_cluster(directory, sources):
    """Registers `sources`, which are in `directory`/site, with version 0.2, and restarts all nodes on `BINARY`."""
    with Deployment(PREVIOUS_BINARY, directory) as deployment:
        start_cluster(deployment)
        call_api("PUT", "/v1/assemblies/test", {"allow_missing_reference": True})
        site_limits = {"max_concurrent_reads": 50, "max_read_duration_s": 1}
        call_api("PUT", "/v1/sites/s1", {"url": f"http://{SITE_ADDRESSES['s1']}/", **site_limits})
        for name, source in sources.items():
            body = {"site": "s1", "assembly": "test", **source}
            assert call_api("PUT", f"/v1/datasets/{name}?wait=60", body)["state"] == "active"
        deployment.kill_nodes(*deployment.processes)
        deployment.binary = BINARY
        start_cluster(deployment)
        yield


@pytest.fixture(scope="module", autouse=True)
def upgraded_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("previous")
    site = directory / "site"
    site.mkdir()
    junction = (1001, "A[chr1:9000000[", "0/0 0/1")
    sources = {
        "spellings": {"summary_path": "summary"},
        "filtered": {"files": [{"path": "filtered.vcf.gz", "summary_path": "filtered.vcf.gz.fvs"}]},
    }
    names = [
        write_vcf(site, "first", [(5_000_001, "A[chr1:5000100[", "0/0 0/1"), *SNVS]),
        write_vcf(site, "second", [(5_000_001, "A[1:5000100[", "0/0 0/1")]),
    ]
    (site / "files.tsv").write_text("\n".join(names))
    subprocess.run(
        [PREVIOUS_BINARY, "summarize", "--manifest", "files.tsv", "--output", "summary"], cwd=site, check=True
    )
    name = write_vcf(site, "filtered", [(1001 + index, *junction[1:]) for index in range(100)], "LowQual")
    subprocess.run([PREVIOUS_BINARY, "summarize", name], cwd=site, check=True)
    with start_upgraded_cluster(directory, sources):
        yield


def get_result(dataset, region, kind="count", **request):
    body = {"assembly": "test", "datasets": [dataset], "kind": kind, "region": region, "timeout_s": 100, **request}
    document = call_api("POST", "/v1/queries?wait=100", body)
    assert document["state"] == "complete", document
    return document["result"]


@pytest.mark.parametrize("region", ["chr1", "chr1:1-9999999"])
def test_person_with_both_spellings_counts_once_in_stored_totals(region):
    result = get_result("spellings", region)
    assert (result["carrier_count"], result["allele_count"]) == (2, len(SNVS) + 1)


def test_region_below_many_filtered_breakends_is_absent():
    for pass_only, expected in [(True, "absent"), (False, "inconclusive")]:
        result = get_result("filtered", "chr1:8000100-8000200", pass_only=pass_only, filter={"variant_types": ["SV"]})
        assert result["verdict"] == expected, result
