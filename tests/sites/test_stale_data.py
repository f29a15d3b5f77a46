"""`stale_if_error_s`: answers from memory while a site is down."""

import re
import time

import pytest
import urllib3
from support.beacon import query_variants
from support.federation import format_snv, start_federation
from support.polling import poll_condition, wait_until

VARIANT = "chr1:100:A:G"
TTL_S = 2
MAX_PROBE_INTERVAL_S = 15


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path, "--workers", 3) as federation:
        yield federation


def run_query(federation, **request):
    return federation.service.run_query(**{"kind": "count", "variant": VARIANT} | request)


def update_site(federation, **settings):
    return federation.service.administer("PATCH", "/v1/sites/a", settings)


def get_health(federation):
    return federation.get_status()["sites"][0]["health"]


def count_window_hits(federation):
    service = federation.service
    metrics = service.send_request("GET", "/metrics/workers", token=service.admin_token).data.decode()
    return sum(map(int, re.findall(r'fedvar_worker_windows_total{.*source="cache".*} (\d+)', metrics)))


def load_into_memory(federation):
    """A reader caches a window at its own second miss, and a stall of 0.2 s moves a query to another reader."""

    def is_answered_from_memory():
        document = run_query(federation, people={"sex": ["f"]})
        assert (document["state"], document["stale_sites"]) == ("complete", [])
        return count_window_hits(federation) > 0

    wait_until(is_answered_from_memory)


def start_outage(federation, fault="unavailable", stale_if_error_s=3600):
    """Returns the first stale answer, and a time after the last confirmation."""
    update_site(federation, cache_ttl_s=TTL_S, max_read_duration_s=1)
    federation.run_command("admin", "site", "set", "a", "--stale-if-error-s", stale_if_error_s)
    sheet = federation.write_table("sheet.tsv", "sample sex", *(f"P{index} f" for index in range(6)))
    path = federation.write_vcf("lab", "P0 P1 P2 P3 P4 P5", [format_snv(100, "0/1 0/0 0/0 0/0 0/0 0/1")])
    federation.add_dataset(path, "--samples", sheet.name, "--queryable-columns", "sex")
    load_into_memory(federation)
    federation.inject_fault(fault)
    fault_time = time.monotonic()
    time.sleep(TTL_S)
    return run_query(federation), fault_time


def count_hot_answers(federation):
    headers = {"Authorization": f"Bearer {federation.service.admin_token}"}
    lines = urllib3.request("GET", f"{federation.service.url}/metrics", headers=headers).data.decode().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("fedvar_hot_block_answers_total"))


def wait_for_hot_block(federation):
    initial_count = count_hot_answers(federation)

    def is_answered_from_hot_block():
        document = run_query(federation)
        assert [site["id"] for site in document["stale_sites"]] == ["a"], document
        return count_hot_answers(federation) > initial_count

    wait_until(is_answered_from_hot_block)


@pytest.mark.parametrize("fault", ["unavailable", "throttle", "hang", "reset", "refuse_connections"])
def test_data_in_memory_answers_during_an_outage(federation, fault):
    document, _ = start_outage(federation, fault)
    assert (document["state"], document["result"]["carrier_count"]) == ("complete", 2)
    assert [(site["id"], site["data_age_s"] >= TTL_S) for site in document["stale_sites"]] == [("a", True)]
    document = run_query(federation, people={"sex": ["f"]}, site_detail="none")
    assert [site["id"] for site in document["stale_sites"]] == ["a"], document
    assert get_health(federation) == "stale"
    assert "a is down" in federation.run_command("query", "count", VARIANT).stdout
    wait_for_hot_block(federation)
    federation.clear_fault()
    wait_until(lambda: (document := run_query(federation))["state"] == "complete" and not document["stale_sites"])
    wait_until(lambda: get_health(federation) == "healthy")


def test_waiting_query_keeps_no_stale_data_after_a_pause(federation):
    def get_document():
        return service.send_request("GET", f"/v1/queries/{query_id}").json()

    def has_answered(site_id):
        return any((site["id"], site["state"]) == (site_id, "complete") for site in get_document()["sites"])

    service = federation.service
    assert start_outage(federation)[0]["stale_sites"]
    with federation.start_site("b"):
        federation.add_dataset(federation.write_vcf("other", "Q", [format_snv(100)]), dataset_id="other", site_id="b")
        service.administer("PATCH", "/v1/sites/b", {"paused": True})
        body = {"kind": "count", "assembly": "GRCh38", "variant": VARIANT, "wait_for_sites": True}
        query_id = service.send_request("POST", "/v1/queries?wait=0", body).json()["id"]
        # The first round meets the stale data meanwhile.
        poll_condition(lambda: has_answered("a"), 5)
        update_site(federation, paused=True)
        service.administer("PATCH", "/v1/sites/b", {"paused": False})
        wait_until(lambda: has_answered("b"))
        assert not has_answered("a")
        federation.clear_fault()
        update_site(federation, paused=False)
        wait_until(lambda: get_document()["state"] == "complete")
        assert (get_document()["result"]["carrier_count"], get_document()["stale_sites"]) == (3, [])


def test_idle_hot_block_does_not_make_a_healthy_site_stale(federation):
    """Only site b has a summary, so the block's presence probe answers for no dataset of site a."""
    update_site(federation, cache_ttl_s=TTL_S, stale_if_error_s=3600)
    federation.add_dataset(federation.write_vcf("lab", "P0 P1", [format_snv(100, "0/1 0/0")]))
    path = federation.write_vcf("other", "Q0 Q1", [format_snv(100, "1/1 0/0")])
    federation.write_table("files.tsv", "path", path)
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    with federation.start_site("b"):
        federation.service.administer("PATCH", "/v1/sites/b", {"cache_ttl_s": 60})
        federation.add_dataset("--summary", "summary", dataset_id="other", site_id="b")
        wait_until(lambda: run_query(federation) and count_hot_answers(federation) > 0)
        time.sleep(TTL_S + 1)
        document = run_query(federation)
    assert (document["state"], document["stale_sites"]) == ("complete", [])


def test_default_allows_no_stale_answer(federation):
    document, _ = start_outage(federation, stale_if_error_s=0)
    assert (document["state"], document["stale_sites"], get_health(federation)) == ("partial", [], "failing")


def test_stale_answers_end_at_their_limit(federation):
    limit_s = 15
    document, fault_time = start_outage(federation, stale_if_error_s=limit_s)
    assert document["state"] == "complete"
    while time.monotonic() < fault_time + limit_s:
        assert all(site["data_age_s"] <= limit_s for site in run_query(federation)["stale_sites"])
    assert run_query(federation)["state"] == "partial"


@pytest.mark.parametrize("denial", ["forbidden", "not_found", "changed_etag_unconditional"])
def test_one_denial_ends_the_stale_data_of_all_readers_and_hot_blocks(federation, denial):
    start_outage(federation)
    wait_for_hot_block(federation)
    federation.inject_fault(denial)
    request_count = federation.get_counters()["read_count"]
    probe_deadline = time.monotonic() + MAX_PROBE_INTERVAL_S

    def has_site_denied():
        read_count = federation.get_counters()["read_count"] - request_count
        # Readers whose breakers had not opened stop probing at the first response.
        return read_count > (3 if time.monotonic() < probe_deadline else 0)

    wait_until(has_site_denied)
    federation.inject_fault("unavailable")
    time.sleep(3)
    for _ in range(5):
        assert run_query(federation)["state"] == "partial"


def test_pause_ends_the_stale_data(federation):
    start_outage(federation)
    wait_for_hot_block(federation)
    for is_paused in [True, False]:
        update_site(federation, paused=is_paused)
        assert run_query(federation)["state"] == "partial"


def test_lower_limit_ends_the_stale_data(federation):
    start_outage(federation)
    wait_for_hot_block(federation)
    assert update_site(federation, stale_if_error_s=None)["stale_if_error_s"] == 0
    assert run_query(federation)["state"] == "partial"


def test_limit_above_a_week_is_refused(federation):
    service = federation.service
    response = service.send_request("PATCH", "/v1/sites/a", {"stale_if_error_s": 604_801}, token=service.admin_token)
    assert (response.status, "stale_if_error_s" in response.json()["error"]["message"]) == (400, True)


def test_withdrawal_ends_the_stale_data(federation):
    start_outage(federation)
    fault = {"kind": "unavailable", "path_suffix": ".vcf.gz"}
    assert urllib3.request("PUT", f"{federation.control_urls['a']}/fault", json=fault).status < 300
    assert run_query(federation)["stale_sites"]
    people = [f"P{index} f {'yes' if index == 0 else 'no'}" for index in range(6)]
    federation.write_table("withdrawn.tsv", "sample sex withdrawn", *people)
    service = federation.service
    body = {"site": "a", "assembly": "GRCh38", "files": [{"path": "lab.vcf.gz"}], "samples_path": "withdrawn.tsv"}
    response = service.send_request("PUT", "/v1/datasets/lab?wait=0", body, token=service.admin_token)
    assert response.status < 300, response.data
    wait_until(lambda: service.administer("GET", "/v1/datasets", None)["datasets"][0].get("withdrawn_count") == 1)
    document = run_query(federation)
    assert document["state"] == "partial" or document["result"]["carrier_count"] == 1, document


def test_beacon_and_matching_name_the_stale_sites(federation):
    start_outage(federation)
    parameters = "assemblyId=GRCh38&referenceName=1&referenceBases=A&alternateBases=G"
    match = federation.service.send_request("GET", f"/vlm/match?{parameters}&start=100").json()
    hit, miss = (
        query_variants(federation.service, referenceName="1", start=99, referenceBases="A", alternateBases=alternate)
        for alternate in "GT"
    )
    for document, exists in [(match, True), (hit, True), (miss, False)]:
        assert document["responseSummary"]["exists"] == exists
        assert [(site["id"], site["dataAgeS"] >= TTL_S) for site in document["info"]["staleSites"]] == [("a", True)]


def test_result_of_a_probe_keeps_its_age_in_the_next_plan(federation):
    """With a `cache_ttl_s` of TTL_S, this passes even if the next plan drops the probe's age."""
    update_site(federation, cache_ttl_s=6, max_read_duration_s=1, stale_if_error_s=3600, resident="counts")
    federation.write_table("files.tsv", federation.write_vcf("lab", "P0", [format_snv(100)]))
    federation.run_command("summarize", "--manifest=files.tsv", "--output=summary")
    federation.add_dataset("--summary", "summary")
    with federation.start_site("b"):
        federation.add_dataset(federation.write_vcf("other", "Q0", [format_snv(100)]), dataset_id="other", site_id="b")
        wait_until(
            lambda: not run_query(federation, datasets=["lab"], kind="exists", variant="chr1:150:A:T")["has_read_site"]
        )
        for site_id in "ab":
            federation.inject_fault("unavailable", site_id)
        request = {"kind": "exists", "variant": "chr1:150:A:T", "include_datasets": True}
        wait_until(lambda: run_query(federation, **request, datasets=["lab"])["stale_sites"])
        service, body = federation.service, {"assembly": "GRCh38", "timeout_s": 60, **request}
        query_id = service.send_request("POST", "/v1/queries?wait=2", body).json()["id"]
        # The query still waits for site b. Its next plan gets no result from the probe of site a.
        federation.inject_fault("forbidden")
        wait_until(lambda: run_query(federation, **request, datasets=["lab"], timeout_s=5)["state"] != "complete")
        assert service.send_request("DELETE", "/v1/datasets/other", token=service.admin_token).status < 300
        document = service.send_request("GET", f"/v1/queries/{query_id}?wait=60").json()
        assert (document["state"], [site["id"] for site in document["stale_sites"]]) in (
            ("complete", ["a"]),
            ("partial", []),
        )


def test_site_that_gives_only_frequencies_is_named_as_stale(federation):
    update_site(federation, cache_ttl_s=TTL_S, max_read_duration_s=1, stale_if_error_s=3600, resident="counts")
    federation.write_table("files.tsv", federation.write_vcf("lab", "P0 P1 P2", [format_snv(100, "0/1 0/1 0/1")]))
    federation.run_command("summarize", "--manifest=files.tsv", "--output=summary")
    federation.add_dataset("--summary", "summary")
    with federation.start_site("b"):
        federation.write_table("sheet.tsv", "sample status", "Q0 affected")
        options = ("--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
        federation.add_dataset(
            federation.write_vcf("other", "Q0", [format_snv(100)]), *options, dataset_id="other", site_id="b"
        )
        request = {"kind": "count", "region": "chr1:90-110", "filter": {"max_carrier_frequency": 0.3}}
        wait_until(lambda: not federation.run_query(**request, datasets=["lab"])["has_read_site"])
        federation.inject_fault("unavailable")
        time.sleep(TTL_S + 1)
        document = federation.run_query(**request, people={"status": ["affected"]})
        assert (document["state"], [site["id"] for site in document["stale_sites"]]) in (
            ("complete", ["a"]),
            ("partial", []),
        )
