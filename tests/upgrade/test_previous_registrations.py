"""Datasets that version 0.2 registered or summarized get the answers of today's rules."""

import subprocess
from contextlib import contextmanager

import pytest
from deployment import SITE_ADDRESSES, Deployment, call_api
from test_upgrade import BINARY, NEEDS_PREVIOUS_RELEASE, PREVIOUS_BINARY

pytestmark = NEEDS_PREVIOUS_RELEASE

COLUMNS = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT A B"
SNVS = [(position, "G", "0/1 0/0") for position in range(500, 10_000_000, 500)]


def write_vcf(directory, name, records, status="PASS", info="."):
    lines = [
        f"chr1 {position} . A {allele} . {status} {info} GT {calls}" for position, allele, calls in sorted(records)
    ]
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
    for name, records in {"merged": [junction, *SNVS], "structural": [junction], "small": SNVS}.items():
        sources[name] = {"files": [{"path": write_vcf(site, name, records)}]}
    deletions = [(position, "<DEL>", "0/1 0/0") for position in (100, 9_500_000)]
    for name, allele in {"spelled": "]chr1:1001]A", "symbolic": "<TRA>"}.items():
        for suffix in ("file", "dataset"):
            path = write_vcf(site, f"{name}-{suffix}", [(9_000_000, allele, "0/0 0/1"), *deletions, *SNVS])
        subprocess.run([PREVIOUS_BINARY, "summarize", f"{name}-file.vcf.gz"], cwd=site, check=True)
        file = {"path": f"{name}-file.vcf.gz", "summary_path": f"{name}-file.vcf.gz.fvs"}
        (site / "files.tsv").write_text(path)
        subprocess.run(
            [PREVIOUS_BINARY, "summarize", "--manifest", "files.tsv", "--output", name], cwd=site, check=True
        )
        sources |= {f"{name}-file": {"files": [file]}, f"{name}-dataset": {"summary_path": name}}
    paths = [write_vcf(site, f"shard{index}", [(1000 + index, "<DEL>", "0/1 0/0")]) for index in range(33)]
    for path in paths:
        subprocess.run([PREVIOUS_BINARY, "summarize", path, "--threads", "1"], cwd=site, check=True)
    sources["many"] = {"files": [{"path": path, "summary_path": f"{path}.fvs"} for path in paths]}
    path = write_vcf(site, "segments", [(1000, ".", "0/0 ./.")], info="SVTYPE=DEL;END=50000")
    sources["segments"] = {"files": [{"path": path}], "variant_types": ["DEL", "DUP"]}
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


def test_neutral_segment_calls_a_declared_structural_type():
    result = get_result("segments", None, variant="chr1:5000:N:<DEL>")
    assert (result["called_sample_count"], result["missing_sample_count"]) == (1, 1)


def collect_verdicts(dataset, region, variant_type=None):
    request = {"filter": {"variant_types": [variant_type]}} if variant_type else {}
    return {get_result(dataset, region, kind, **request)["verdict"] for kind in ("exists", "count", "records")}


def test_unknown_mates_do_not_apply_to_a_repeat_allele():
    for allele, expected in {"<STR20>": "absent", "<TRA>": "inconclusive"}.items():
        request = {"assembly": "test", "kind": "count", "datasets": ["many"], "variant": f"chr1:8000100:N:{allele}"}
        assert call_api("POST", "/v1/queries?wait=60", request)["result"]["verdict"] == expected


@pytest.mark.parametrize("dataset", ["merged", "structural"])
def test_structural_region_of_a_file_is_inconclusive_until_it_is_registered_again(dataset):
    for variant_type in ("SV", "DEL", "BND"):
        assert collect_verdicts(dataset, "chr1:8000100-8000200", variant_type) == {"inconclusive"}
    assert collect_verdicts("merged", "chr1:8000100-8000200", "SNV") == {"absent"}
    assert collect_verdicts("merged", "chr1:9000100-9000200") == {"absent"}
    assert collect_verdicts("small", "chr1:8000100-8000200") == {"absent"}
    body = {"site": "s1", "assembly": "test", "files": [{"path": f"{dataset}.vcf.gz"}], "whole_genome": True}
    assert call_api("PUT", f"/v1/datasets/{dataset}?wait=60", body)["state"] == "active"
    assert collect_verdicts(dataset, "chr1:8000100-8000200", "SV") == {"inconclusive"}
    assert collect_verdicts(dataset, "chr1:8000100-8000200", "INV") == {"absent"}
    assert collect_verdicts(dataset, "chr1:9000100-9000200", "SV") == {"absent"}


@pytest.mark.parametrize("source", ["file", "dataset"])
def test_summary_has_the_junction_of_its_higher_breakend(source):
    dataset = f"spelled-{source}"
    for variant_type in (None, "SV", "DEL"):
        assert collect_verdicts(dataset, "chr1:8000100-8000200", variant_type) == {"inconclusive"}
        assert collect_verdicts(dataset, "chr1:9000100-9000200", variant_type) == {"absent"}
    assert collect_verdicts(dataset, "chr1:1001-1100", "BND") == {"inconclusive"}
    assert collect_verdicts(dataset, "chr1:8000100-8000200", "INV") == {"absent"}


@pytest.mark.parametrize("dataset", ["symbolic-file", "symbolic-dataset", "many"])
def test_summary_with_unknown_mates_is_inconclusive_for_breakends(dataset):
    assert collect_verdicts(dataset, "chr1:8000100-8000200", "BND") == {"inconclusive"}
    assert collect_verdicts(dataset, "chr1:8000100-8000200", "INV") == {"absent"}
