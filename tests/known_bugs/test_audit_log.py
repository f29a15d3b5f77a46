"""Reads of a site that its audit log lacks."""

from concurrent.futures import ThreadPoolExecutor

import urllib3
from conftest import wait_until

from .harness import check_promise, format_snv, kill_node, mark_known_bug, poll_condition, restart_node


@mark_known_bug("guard-6: a query is not committed before it reads a site")
def test_query_of_a_crashed_coordinator_has_an_audit_record(federation):
    service, (coordinator,) = federation.service, federation.get_nodes("coordinator")
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    federation.inject_fault("hang")
    request = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G", "timeout_s": 60}
    options = {"json": request, "headers": {"Authorization": f"Bearer {service.token}"}, "retries": False}
    with ThreadPoolExecutor() as executor:
        executor.submit(urllib3.request, "POST", f"{service.url}/v1/queries?wait=60", timeout=60, **options)
        wait_until(lambda: federation.get_counters()["fault_count"] > 0)
        kill_node(coordinator)
    with restart_node(coordinator):
        wait_until(lambda: service.send_request("GET", "/v1/queries").status == 200)
        has_record = poll_condition(lambda: service.administer("GET", "/v1/sites/a/audit", None)["entries"], 5)
        check_promise(has_record, "site a was read, and its audit log is empty")
