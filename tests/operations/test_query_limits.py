"""A query is charged once, and long lists take bounded memory however many are submitted, polled or waiting."""

import json
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import urllib3
from support.cluster import kill_node, restart_node
from support.federation import format_snv, start_federation
from support.polling import wait_until

VARIANTS = [f"chr1:{position}:A:G" for position in range(100, 25_000_100, 100)]
# That of docs/sizing.md.
MAX_MEMORY_MIB = 2560


def read_peak_memory_mib(process_id):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) >> 10


def create_tokens(service, count):
    return [service.administer("POST", "/v1/tokens", {"user": f"user{index}"})["token"] for index in range(count)]


def encode_list(variants, **fields):
    return json.dumps({"kind": "count", "assembly": "GRCh38", "variants": variants, **fields}).encode()


def send_request(service, method, path, token, body=None):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    return urllib3.request(method, service.url + path, body=body, headers=headers, retries=False, timeout=900)


@pytest.fixture
def service(federation):
    """Its only site is paused."""
    federation.add_dataset(federation.write_vcf("lab", "P1", [format_snv(100)]))
    federation.service.administer("PATCH", "/v1/sites/a", {"paused": True})
    return federation.service


def test_watch_is_charged_once_for_its_variants(tmp_path):
    with start_federation(tmp_path, "--coordinator-argument=--user-variants-per-hour=1000") as federation:
        federation.add_dataset(federation.write_vcf("lab", "P1", [format_snv(100)]))
        body = {"query": {"kind": "count", "assembly": "GRCh38", "variants": VARIANTS[:600]}}

        def create_watch(key):
            headers = {"Authorization": f"Bearer {federation.service.token}", "Idempotency-Key": key}
            url = f"{federation.service.url}/v1/watches"
            return urllib3.request("POST", url, json=body, headers=headers, retries=False).json()

        assert create_watch("first")["id"] == create_watch("first")["id"]
        assert create_watch("second")["error"]["code"] == "budget_exceeded"


def test_catalog_change_during_a_submission_does_not_charge_it_twice(tmp_path):
    with start_federation(tmp_path, "--coordinator-argument=--user-variants-per-hour=1000") as federation:
        federation.add_dataset(federation.write_vcf("lab", "P1", [format_snv(100)]))
        service, body = federation.service, encode_list(VARIANTS[:600])
        # Before the first update of the ledger's clock, every submission passes a barrier before it is charged.
        time.sleep(3)
        head = f"POST /v1/queries?wait=50 HTTP/1.1\r\nHost: fedvar\r\nAuthorization: Bearer {service.token}\r\n"
        head += f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\nExpect: 100-continue\r\n\r\n"
        with socket.create_connection(("127.0.0.1", urlsplit(service.url).port)) as connection:
            connection.sendall(head.encode())
            reader = connection.makefile("rb")
            assert b" 100 " in reader.readline() + reader.readline()
            create_tokens(service, 1)
            connection.sendall(body)
            assert b" 200 " in reader.readline()
        assert send_request(service, "POST", "/v1/queries", service.token, body).status == 429


@pytest.mark.slow
def test_concurrent_long_lists_and_polls_take_bounded_memory(federation, service):
    body = encode_list(VARIANTS, wait_for_sites=True)
    path = "/v1/queries/" + send_request(service, "POST", "/v1/queries?wait=0", service.token, body).json()["id"]
    requests = [("GET", path, service.token)] * 20
    requests += [("POST", "/v1/queries?wait=0", token, body) for token in create_tokens(service, 40)]
    with ThreadPoolExecutor(len(requests)) as executor:
        statuses = set(executor.map(lambda request: send_request(service, *request).status, requests))
    assert 202 in statuses and statuses <= {202, 429}
    assert read_peak_memory_mib(federation.get_nodes("coordinator")[0]["pid"]) < MAX_MEMORY_MIB


@pytest.mark.slow
def test_waiting_lists_take_bounded_memory_after_a_restart(federation, service):
    body = encode_list(VARIANTS[:100_000], wait_for_sites=True, timeout_s=3600)
    for token in create_tokens(service, 4) * 12:
        assert send_request(service, "POST", "/v1/queries?wait=0", token, body).status == 202
    [coordinator] = federation.get_nodes("coordinator")
    kill_node(coordinator)
    with restart_node(coordinator) as process:
        wait_until(lambda: service.send_request("GET", "/readyz").status == 200)
        service.administer("PATCH", "/v1/sites/a", {"paused": False})
        assert federation.get_result(variant=VARIANTS[0], wait_for_sites=True)["carrier_count"] == 1
        wait_until(lambda: count_finished_queries(service) > 8, timeout_s=600)
        assert read_peak_memory_mib(process.pid) < MAX_MEMORY_MIB // 2


def count_finished_queries(service):
    text = service.send_request("GET", "/metrics", None, service.admin_token).data.decode()
    return sum(map(int, re.findall(r'^fedvar_query_duration_seconds_count\{.*state="complete".*\} (\d+)', text, re.M)))


def test_bytes_of_a_users_waiting_lists_are_limited(service):
    body = encode_list([f"chr1:100:A:{'G' * 10_000}"] * 1500, wait_for_sites=True)
    responses = [send_request(service, "POST", "/v1/queries?wait=0", service.token, body) for _ in range(5)]
    assert [response.status for response in responses] == [202] * 4 + [429]
    assert responses[-1].json()["error"]["code"] == "too_many_waiting_queries"
