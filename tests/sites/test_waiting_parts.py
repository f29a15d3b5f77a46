"""What a waiting query has stored or shown stays true, and only its current owner gets it."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import jwt
import pytest
import urllib3
from support.cluster import kill_node, pause_process, restart_node
from support.federation import format_snv, start_federation
from support.identity_provider import start_provider
from support.large_file import SLOW_BYTE_RATE, write_large_vcf
from support.polling import wait_until
from support.waiting_queries import VARIANT, Network


@pytest.fixture
def network(federation):
    with federation.start_site("b"):
        yield Network(federation)


def set_paused(network, site, is_paused):
    network.service.administer("PATCH", f"/v1/sites/{site}", {"paused": is_paused})


def test_catalog_version_does_not_fall_after_a_poll(network):
    network.federation.set_latency(3, "a")
    query_id = network.submit_query()
    wait_until(lambda: network.federation.get_counters()["concurrency"] > 0)
    network.federation.add_dataset(network.federation.write_vcf("c", "c1", [format_snv(100)]), site_id="b")
    catalog_version = network.get_document(query_id)["catalog_version"]
    document = network.wait_for_end(query_id)
    assert (document["catalog_version"] >= catalog_version, document["result"]["carrier_count"]) == (True, 4)


def test_part_is_stored_while_another_site_is_being_read(network):
    def count_sent_bytes():
        return urllib3.request("GET", f"{network.federation.control_urls['b']}/counters").json()["byte_count"]

    network.federation.set_latency(9, "b")
    byte_count, query_id = count_sent_bytes(), network.submit_query()
    network.wait_for_part(query_id, "a")
    assert count_sent_bytes() == byte_count
    [coordinator] = network.federation.get_nodes("coordinator")
    kill_node(coordinator)
    network.keep_up("b")
    network.federation.set_latency(0, "b")
    with restart_node(coordinator):
        assert network.wait_for_end(query_id)["result"]["carrier_count"] == 3


def test_resumed_executor_leaves_the_parts_of_its_successor(tmp_path):
    with ExitStack() as stack:
        federation = stack.enter_context(start_federation(tmp_path, "--coordinators", 3))
        for site in "bc":
            stack.enter_context(federation.start_site(site))
        network = Network(federation)
        federation.add_dataset(federation.write_vcf("c", "c1", [format_snv(100)]), site_id="c")
        for site in "ac":
            set_paused(network, site, True)
        network.federation.set_latency(2, "b")
        query_id = network.submit_query()
        first_url, *other_urls = network.service.urls

        def list_complete_sites():
            return [site["id"] for site in network.get_document(query_id)["sites"] if site["state"] == "complete"]

        wait_until(lambda: urllib3.request("GET", f"{federation.control_urls['b']}/counters").json()["concurrency"])
        with pause_process(
            next(node["pid"] for node in federation.get_nodes("coordinator") if node["url"] == first_url)
        ):
            network.service.url, network.service.urls = other_urls[0], other_urls
            wait_until(lambda: network.service.send_request("GET", "/v1/sites").status == 200)
            set_paused(network, "a", False)
            wait_until(lambda: list_complete_sites() == ["a", "b"])
            set_paused(network, "a", True)
        wait_until(lambda: all(node["is_ready"] for node in federation.get_status()["coordinators"]))
        time.sleep(5)
        set_paused(network, "c", False)
        assert network.wait_for_end(query_id)["result"]["carrier_count"] == 4


def test_removal_of_an_excluded_site_does_not_fail_the_query(network):
    with network.federation.start_site("c"):
        set_paused(network, "b", True)
        query_id = network.submit_query(variant=VARIANT, exclude_sites=["c"])
        assert network.service.send_request("DELETE", "/v1/sites/c", None, network.service.admin_token).status == 204
    set_paused(network, "b", False)
    assert network.wait_for_end(query_id)["result"]["carrier_count"] == 3


def test_site_that_needs_longer_than_a_round_does_not_fail_the_query(network):
    network.federation.add_dataset(write_large_vcf(network.federation), site_id="b")
    network.service.administer("PATCH", "/v1/sites/b", {"paused": True, "max_bytes_per_second": SLOW_BYTE_RATE})
    query_ids = [network.submit_query(region="chr1", **fields) for fields in ({}, {"timeout_s": 300})]
    set_paused(network, "b", False)
    query_ids.append(network.submit_query(region="chr1"))
    assert [network.get_document(query_id, 2)["state"] for query_id in query_ids] == ["running"] * 3
    network.service.administer("PATCH", "/v1/sites/b", {"max_bytes_per_second": None})
    assert {network.wait_for_end(query_id)["state"] for query_id in query_ids} == {"complete"}


def test_result_has_the_text_of_an_entry_that_the_audit_log_lacks(network):
    entries = [VARIANT, f"{VARIANT} maternal"]
    document = network.wait_for_end(network.submit_query(variants=entries))
    assert [entry["input"] for entry in document["result"]["variants"]] == entries
    assert "maternal" not in str(network.service.administer("GET", "/v1/audit", None))


def test_request_whose_token_is_revoked_while_it_waits_gets_no_answer(network):
    token, other_token = [network.service.administer("POST", "/v1/tokens", {"user": "member"}) for _ in range(2)]
    set_paused(network, "b", True)
    body = {"kind": "count", "assembly": "GRCh38", "variant": VARIANT, "wait_for_sites": True}
    with ThreadPoolExecutor() as executor:
        response = executor.submit(network.service.send_request, "POST", "/v1/queries?wait=55", body, token["token"])
        wait_until(
            lambda: network.service.send_request("GET", "/v1/queries", None, other_token["token"]).json()["queries"]
        )
        network.service.send_request("DELETE", f"/v1/tokens/{token['id']}", None, network.service.admin_token)
        set_paused(network, "b", False)
        assert response.result().status == 401


@pytest.mark.parametrize("fields", [{}, {"wait_for_sites": False, "timeout_s": 601}])
def test_token_that_has_lost_a_group_gets_no_verdict(tmp_path, fields):
    with ExitStack() as stack:
        provider = stack.enter_context(start_provider())
        options = [
            f"--coordinator-argument=--oidc-{option}" for option in (f"issuer={provider.url}", "audience=fedvar")
        ]
        federation = stack.enter_context(start_federation(tmp_path, *options))
        stack.enter_context(federation.start_site("b"))
        network = Network(federation)
        network.register_dataset("a", "a1 case no", "a2 control no", "a3 case no", groups=["g"])
        claims = {"iss": provider.url, "sub": "alice", "aud": "fedvar", "exp": time.time() + 600}
        tokens = [jwt.encode(claims | {"groups": groups}, provider.signing_key, "ES256") for groups in (["g"], [])]
        query_id = network.submit_query(tokens[0], kind="records", region="chr1:300-300", **fields)
        network.wait_for_end(query_id)
        for token, expected in zip(tokens, [("present", 1), (None, 0)], strict=True):
            [entry] = network.service.send_request("GET", "/v1/queries", None, token).json()["queries"]
            summary = network.service.send_request("GET", f"/v1/queries/{query_id}/summary", None, token).json()
            assert (entry, (entry.get("verdict"), entry["row_count"])) == (summary, expected)
