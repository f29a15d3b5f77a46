"""The `catalog_version` of a running query at another coordinator than its executor."""

import pytest
from support.cluster import pause_process
from support.federation import format_snv, start_federation
from support.polling import wait_until


def test_catalog_version_does_not_fall_while_the_executor_is_paused(tmp_path):
    with start_federation(tmp_path, "--coordinators", 3) as federation:
        service = federation.service
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
        federation.inject_fault("hang")
        request = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G", "timeout_s": 50}

        def fetch_document(node, method, path, body=None):
            service.url = node["url"]
            return service.send_request(method, f"{path}?wait=0", body).json()

        versions = []
        # On a loaded machine, an election or a takeover during the pause can hide the bug in one attempt.
        for attempt in range(4):
            is_leader = {entry["rpc_address"]: entry["is_leader"] for entry in federation.get_status()["coordinators"]}
            executor, _, leader = sorted(
                federation.get_nodes("coordinator"), key=lambda node: is_leader[node["rpc_address"]]
            )
            path = "/v1/queries/" + fetch_document(executor, "POST", "/v1/queries", request)["id"]
            service.register_resource(f"assemblies/other-{attempt}", {"allow_missing_reference": True})
            with pause_process(executor["pid"]):
                earlier_version = fetch_document(leader, "GET", path).get("catalog_version", 0)
            later_version = fetch_document(executor, "GET", path).get("catalog_version", earlier_version)
            assert later_version >= earlier_version
            versions.append(earlier_version)
        assert any(versions), "every poll of the peer was refused"


@pytest.mark.slow
def test_catalog_version_after_takeover(tmp_path):
    with start_federation(tmp_path, "--coordinators", 3) as federation:
        service = federation.service
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
        federation.inject_fault("hang")
        request = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G", "timeout_s": 12}

        def fetch_version(node, path, wait_s=0):
            service.url = node["url"]
            return service.send_request("GET", f"{path}?wait={wait_s}").json().get("catalog_version", 0)

        def check_takeover(attempt):
            is_leader = {entry["rpc_address"]: entry["is_leader"] for entry in federation.get_status()["coordinators"]}
            executor, _, peer = sorted(
                federation.get_nodes("coordinator"), key=lambda node: is_leader[node["rpc_address"]]
            )
            service.url = executor["url"]
            path = "/v1/queries/" + service.send_request("POST", "/v1/queries?wait=2", request).json()["id"]
            service.register_resource(f"assemblies/other-{attempt}", {"allow_missing_reference": True})
            with pause_process(executor["pid"]):
                wait_until(lambda: fetch_version(peer, path))
                earlier_version = fetch_version(peer, path)
            final_version = fetch_version(peer, path, 30) or earlier_version
            assert final_version >= earlier_version

        # On a loaded machine, the query can end before the takeover.
        for attempt in range(5):
            check_takeover(attempt)
