"""A query with `wait_for_sites` joins the answers of sites that are never up together."""

import re
import time
from contextlib import ExitStack
from datetime import datetime, timedelta
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect
from support.browser import search_target, sign_in
from support.cluster import kill_node, restart_node
from support.federation import start_federation
from support.polling import wait_until
from support.waiting_queries import VARIANT, Network


@pytest.fixture
def network(federation):
    with federation.start_site("b"):
        yield Network(federation)


def test_sites_that_are_never_up_together_give_the_answers_of_healthy_ones(network):
    requests = [
        {"variant": VARIANT, "group_by": ["status"]},
        {"kind": "exists", "variant": "chr1:500:A:G"},
        {"kind": "exists", "region": "chr1:400-500"},
        {"variants": [VARIANT, "chr1:300:A:G", "chr1:x"]},
        {"variants": [VARIANT, "chr1:300:A:G"], "combine": "all"},
        {"region": "chr1", "people": {"status": ["case"]}, "include_datasets": True},
        {"kind": "records", "region": "chr1"},
        {"kind": "records", "region": "chr1:200-400"},
        {"kind": "records", "region": "chr1", "filter": {"max_carrier_frequency": 0.5}},
        {"region": "chr1", "filter": {"max_carrier_frequency": 0.5}},
    ]
    expected = [network.federation.get_result(**request) for request in requests]
    network.keep_up("b")
    query_ids = [network.submit_query(**request) for request in requests]
    for query_id in query_ids[:-2]:
        network.wait_for_part(query_id, "b")
    document = network.get_document(query_ids[0])
    assert (document["state"], document["interim"]["carrier_count"]) == ("running", 1)

    network.keep_up("a")
    for query_id in query_ids[:-3]:
        network.wait_for_end(query_id)
    # Rows that start before their region, and a frequency filter, read a site a second time.
    sites = iter("ba" * 20)
    while any(network.get_document(query_id, 3)["state"] == "running" for query_id in query_ids):
        network.keep_up(next(sites))
    documents = [network.get_document(query_id) for query_id in query_ids]
    assert {document["state"] for document in documents} == {"complete"}
    assert [document["result"] for document in documents] == expected


def test_paused_site_is_awaited_and_keeps_its_part(network):
    network.service.administer("PATCH", "/v1/sites/b", {"paused": True})
    query_id = network.submit_query()
    network.wait_for_part(query_id, "a")
    for site, is_paused in (("a", True), ("b", False)):
        network.service.administer("PATCH", f"/v1/sites/{site}", {"paused": is_paused})
    assert network.wait_for_end(query_id)["result"]["carrier_count"] == 3


def test_slow_site_does_not_delay_the_next_round_of_another(network):
    latency_s = 8
    network.federation.set_latency(latency_s)
    network.service.administer("PATCH", "/v1/sites/b", {"paused": True})
    query_id = network.submit_query()
    network.wait_for_part(query_id, "a")
    network.service.administer("PATCH", "/v1/sites/b", {"paused": False})
    assert network.get_document(query_id, latency_s - 2)["state"] == "complete"


def test_old_part_of_a_healthy_site_is_not_stale(network):
    def read_metrics():
        return network.service.send_request("GET", "/metrics", None, network.service.admin_token).data

    network.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 1, "stale_if_error_s": 3600})
    network.keep_up("a")
    query_id = network.submit_query()
    network.wait_for_part(query_id, "a")
    # A poll has the part before its round has ended, and only a later round restores it.
    wait_until(lambda: re.search(rb"^fedvar_query_restored_parts_total [1-9]", read_metrics(), re.M))
    time.sleep(2)
    network.keep_up("a", "b")
    document = network.wait_for_end(query_id)
    assert (document["sites"][0]["data_age_s"] >= 2, document["stale_sites"]) == (True, [])


@pytest.mark.parametrize("change", ["withdrawal", "removal", "dataset groups", "user groups"])
def test_part_is_discarded(network, change):
    rows = ["a1 case no", "a2 control no", "a3 case no"]
    network.register_dataset("a", *rows, groups=["g"])
    token = network.service.administer("POST", "/v1/tokens", {"user": "member", "groups": ["g"]})
    network.keep_up("a")
    query_id = network.submit_query(token["token"])
    network.wait_for_part(query_id, "a")
    if change == "withdrawal":
        network.register_dataset("a", "a1 case yes", *rows[1:], groups=["g"])
    elif change == "dataset groups":
        network.register_dataset("a", *rows, groups=["other"])
    else:
        network.service.administer("POST", "/v1/tokens", {"user": "member"})
        path = "datasets/a" if change == "removal" else f"tokens/{token['id']}"
        assert network.service.send_request("DELETE", f"/v1/{path}", None, network.service.admin_token).status == 204
    assert network.get_document(query_id)["interim"]["carrier_count"] < 2
    network.keep_up("a", "b")
    assert network.wait_for_end(query_id)["result"]["carrier_count"] == (2 if change == "withdrawal" else 1)


def test_query_with_a_long_timeout_is_planned_again_without_a_lost_group(network):
    network.service.administer("POST", "/v1/tokens", {"user": "member"})
    token = network.service.administer("POST", "/v1/tokens", {"user": "member", "groups": ["g"]})
    network.keep_up("a")
    query_id = network.submit_query(token["token"], variant=VARIANT, wait_for_sites=False, timeout_s=86400)
    assert (
        network.service.send_request("DELETE", f"/v1/tokens/{token['id']}", None, network.service.admin_token).status
        == 204
    )
    network.register_dataset("a", "a1 case no", "a2 control no", "a3 case no", groups=["g"])
    [coordinator] = network.federation.get_nodes("coordinator")
    kill_node(coordinator)
    with restart_node(coordinator):
        network.keep_up("a", "b")
        assert network.wait_for_end(query_id)["result"]["carrier_count"] == 1


@pytest.mark.parametrize("has_other_token", [True, False])
def test_expired_token_gives_no_access(network, has_other_token):
    network.register_dataset("a", "a1 case no", "a2 control no", "a3 case no", groups=["g"])
    if has_other_token:
        network.service.administer("POST", "/v1/tokens", {"user": "member"})
    network.keep_up("a")
    token = network.service.administer("POST", "/v1/tokens", {"user": "member", "groups": ["g"], "expires_in_s": 10})
    query_id = network.submit_query(token["token"])
    wait_until(lambda: network.service.send_request("GET", "/v1/queries", None, token["token"]).status == 401)
    network.keep_up("a", "b")
    document = network.wait_for_end(query_id)
    if has_other_token:
        assert document["result"]["carrier_count"] == 1
    else:
        assert document["error"]["code"] == "access_ended"


def test_timeout_gives_a_partial_answer_of_the_stored_parts(network):
    network.keep_up("a")
    query_id = network.submit_query(variant=VARIANT, timeout_s=30)
    network.wait_for_part(query_id, "a")
    network.keep_up()
    document = network.wait_for_end(query_id)
    assert (document["incomplete_sites"], document["result"]["carrier_count"]) == (["b"], 2)
    assert document["duration_ms"] >= 30_000


def test_timeout_keeps_a_healthy_site_whose_part_a_registration_discarded(network):
    network.service.administer("PATCH", "/v1/sites/b", {"paused": True})
    query_id = network.submit_query(variant=VARIANT, timeout_s=15)
    network.wait_for_part(query_id, "a")
    rows = ["a1 case yes", "a2 control no", "a3 case no"]
    while network.get_document(query_id)["state"] == "running":
        network.register_dataset("a", *rows, name=str(time.monotonic()))
    document = network.get_document(query_id)
    assert (document["incomplete_sites"], document["result"]["carrier_count"]) == (["b"], 1)


def test_user_can_have_1000_waiting_queries_and_cancel_one(network):
    network.keep_up("a")
    query_ids = [network.submit_query() for _ in range(1000)]
    body = {"kind": "count", "assembly": "GRCh38", "variant": VARIANT, "wait_for_sites": True}
    assert network.service.send_request("POST", "/v1/queries?wait=0", body).status == 429
    assert network.service.send_request("DELETE", f"/v1/queries/{query_ids[0]}").json()["error"]["code"] == "cancelled"
    query_ids[0] = network.submit_query()
    network.keep_up("a", "b")
    for query_id in query_ids[::100]:
        assert network.wait_for_end(query_id)["result"]["carrier_count"] == 3


def test_parts_survive_the_loss_of_each_coordinator(tmp_path):
    with ExitStack() as stack:
        federation = stack.enter_context(start_federation(tmp_path, "--coordinators", 3))
        stack.enter_context(federation.start_site("b"))
        network = Network(federation)
        network.keep_up("a")
        query_id = network.submit_query()
        network.wait_for_part(query_id, "a")
        network.keep_up()
        for node in federation.get_nodes("coordinator"):
            kill_node(node)
            network.wait_for_part(query_id, "a")
            stack.enter_context(restart_node(node))
            wait_until(lambda: all(entry["is_ready"] for entry in federation.get_status()["coordinators"]))
        network.keep_up("b")
        assert network.wait_for_end(query_id)["result"]["carrier_count"] == 3


def test_command_line_and_page_offer_to_wait(network, browser):
    network.keep_up("a")
    process = network.service.run_command("count", VARIANT)
    assert (process.returncode, "--wait-for-sites" in process.stderr) == (3, True)
    with browser.new_page() as page:
        page.goto(network.service.url)
        sign_in(page, network.service.token)
        verdict = search_target(page, VARIANT)
        page.get_by_role("button", name="Wait for these sites").click()
        expect(verdict).to_contain_text("So far: 2 carriers")
        network.keep_up("a", "b")
        assert network.service.run_command("count", VARIANT, "--wait-for-sites").returncode == 0
        expect(verdict.locator(".finding")).to_contain_text("3 carriers", timeout=120_000)


def test_site_that_a_query_gains_has_it_in_the_audit_period_of_the_read(network):
    def list_entries(site, **parameters):
        return network.service.administer("GET", f"/v1/sites/{site}/audit?{urlencode(parameters)}", None)["entries"]

    network.federation.run_command("dataset", "remove", "a")
    network.keep_up("a")
    query_id = network.submit_query()
    [entry] = list_entries("b")
    assert (entry["query_id"], list_entries("a")) == (query_id, [])
    network.register_dataset("a", "a1 case no", "a2 control no", "a3 case no")
    network.wait_for_part(query_id, "a")
    network.keep_up("a", "b")
    assert network.wait_for_end(query_id)["result"]["carrier_count"] == 3
    next_time = (datetime.fromisoformat(entry["submitted_at"]) + timedelta(milliseconds=1)).isoformat()
    assert (list_entries("a", since=next_time), list_entries("b", since=next_time)) == ([entry], [])
    assert list_entries("a") == list_entries("a", since=entry["submitted_at"]) == [entry]
