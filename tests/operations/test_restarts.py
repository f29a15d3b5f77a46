"""Drains, and the work that a node finishes after SIGTERM."""

import os
import signal
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
import urllib3
from support.cluster import kill_node, pause_process, start_process
from support.federation import format_snv, start_federation
from support.mock_site import Site
from support.polling import poll_condition, wait_until


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path, "--workers", 2) as federation:
        yield federation


def find_status(federation, worker):
    workers = federation.get_status()["workers"]
    return next((entry for entry in workers if entry["rpc_address"] == worker["rpc_address"]), {})


def stop_node(node):
    kill_node(node, signal.SIGTERM)


def has_permits(federation, worker):
    return find_status(federation, worker).get("permit_count", 0) > 0


@contextmanager
def start_blocked_read(federation):
    """Yields a site with a cap of 1 and its reader, whose read waits for `site.response_event`."""
    with Site(federation.directory, federation.service) as site:
        site.register_site(None)
        site.register_datasets(1)
        request_count = len(site.authorizations)
        site.response_event.clear()
        site.submit_query(wait_s=0)
        wait_until(lambda: len(site.authorizations) > request_count)
        (address,) = federation.get_status()["sites"][0]["readers"]
        yield site, next(worker for worker in federation.get_nodes("worker") if worker["rpc_address"] == address)


def test_drain_outlasts_a_pause(federation):
    worker = federation.get_nodes("worker")[0]
    federation.run_command("admin", "worker", "drain", worker["rpc_address"])
    with pause_process(worker["pid"]):
        wait_until(lambda: not find_status(federation, worker), 60)
    wait_until(lambda: find_status(federation, worker))
    assert not poll_condition(lambda: not find_status(federation, worker).get("is_draining", True), 3)
    federation.run_command("admin", "worker", "undrain", worker["rpc_address"])
    wait_until(lambda: has_permits(federation, worker))


def test_drain_and_undrain_apply_to_a_paused_worker(federation):
    # A worker without permits leaves the status after its lease, with no quarantine or reserve.
    federation.run_command("admin", "site", "remove", "a")
    worker = federation.get_nodes("worker")[0]
    for command in ["drain", "undrain"]:
        with pause_process(worker["pid"]):
            federation.run_command("admin", "worker", command, worker["rpc_address"])
            wait_until(lambda: not find_status(federation, worker), 60)
            federation.run_command("admin", "worker", command, worker["rpc_address"])
        wait_until(lambda: find_status(federation, worker))
        assert find_status(federation, worker)["is_draining"] == (command == "drain")


def test_restart_ends_a_drain(federation):
    worker = federation.get_nodes("worker")[0]
    federation.run_command("admin", "worker", "drain", worker["rpc_address"])
    stop_node(worker)
    with start_process(*worker["command"][1:]):
        wait_until(lambda: has_permits(federation, worker), 30)


def test_stopping_worker_finishes_a_slow_read(federation):
    with start_blocked_read(federation) as (site, worker):
        os.kill(worker["pid"], signal.SIGTERM)
        time.sleep(6)
        assert Path(f"/proc/{worker['pid']}").exists()
        site.response_event.set()
        assert site.submit_query()["state"] == "complete"


def test_restarted_worker_is_not_draining_during_its_quarantine(federation):
    with start_blocked_read(federation) as (_, worker):
        stop_node(worker)
        with start_process(*worker["command"][1:]):
            wait_until(lambda: find_status(federation, worker).get("is_draining") is False, 30)


def test_stopping_coordinator_finishes_a_download(federation):
    row_count = 600_000
    federation.add_dataset(federation.write_vcf("P1", "P1", map(format_snv, range(1, row_count + 1))))
    query_id = federation.run_query(kind="records", region="chr1", limit=1)["id"]
    url = f"{federation.service.url}/v1/queries/{query_id}/export?format=tsv"
    headers = {"Authorization": f"Bearer {federation.service.admin_token}"}
    response = urllib3.request("GET", url, headers=headers, preload_content=False, timeout=30)
    os.kill(federation.get_nodes("coordinator")[0]["pid"], signal.SIGTERM)
    line_count, end_time = 0, time.monotonic() + 6
    for chunk in response.stream(1 << 16):
        line_count += chunk.count(b"\n")
        time.sleep(len(chunk) / 3e6 if time.monotonic() < end_time else 0)
    assert line_count > row_count
