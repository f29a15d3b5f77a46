"""Erasure, the audit log and the listing of queries."""

import json
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from conftest import wait_until
from deployment import call_api
from test_upgrade import deployment  # noqa: F401

from .harness import check_promise, format_snv, mark_known_bug, poll_condition


@mark_known_bug("guard-5: an erasure leaves the results of version 0.1 in the ledger's log")
def test_erasure_after_upgrade(deployment):  # noqa: F811
    # The start of the zstd frame in which the archive has the rows of chr1:1-900 at site s1.
    frame_prefix = bytes.fromhex("28b52ffd607302b50600e2ca")

    def find_files_with_rows():
        return [
            path
            for path in deployment.directory.glob("c?/ledger/**/*")
            if path.is_file() and frame_prefix in path.read_bytes()
        ]

    def get_storage_status():
        return call_api("GET", "/v1/status")["storage"]

    assert find_files_with_rows()
    deployment.start_coordinators()
    deployment.wait_for_coordinators()
    wait_until(lambda: not get_storage_status()["is_importing"])
    for path in ("datasets/s1", "sites/s1", "sites/s1/results"):
        call_api("DELETE", f"/v1/{path}")
    wait_until(lambda: get_storage_status()["pending_rewrite_segment_count"] == 0)
    deployment.kill_nodes("c0", "c1", "c2")
    paths = find_files_with_rows()
    check_promise(not paths, paths)


@mark_known_bug("guard-6: a query whose client disconnects within `wait` reads a site and has no audit record")
def test_audit_record_of_disconnected_client(federation):
    service = federation.service
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    federation.inject_fault("hang")
    request = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G", "timeout_s": 60}
    with closing(HTTPConnection(urlsplit(service.url).netloc)) as connection:
        connection.request(
            "POST", "/v1/queries?wait=60", json.dumps(request), {"Authorization": f"Bearer {service.token}"}
        )
        wait_until(lambda: federation.get_counters()["fault_count"] > 0)
    has_record = poll_condition(lambda: service.administer("GET", "/v1/sites/a/audit", None)["entries"], 5)
    check_promise(has_record, "no entry within 5 s")


@mark_known_bug("guard-16: the listing of queries silently ends after 64 MiB of requests and answers")
def test_listing_of_large_queries(federation):
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    variants = [f"chr1:{position}:A:A{'C' * 5000}" for position in range(1, 1400)]
    for _ in range(12):
        assert "id" in federation.run_query(kind="exists", variants=variants)
    listing = federation.service.send_request("GET", "/v1/queries").json()
    query_count = len(listing.pop("queries"))
    check_promise(query_count == 12 or any(listing.values()), query_count)
