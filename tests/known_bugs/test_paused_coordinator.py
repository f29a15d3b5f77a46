"""Queries whose coordinator is paused."""

import os
import signal
import time

import urllib3

from .harness import check_promise, format_snv, mark_known_bug, start_federation

TIMEOUT_S = 8


@mark_known_bug("outage-46: a query's deadline includes the pause of its coordinator")
def test_healthy_site_is_complete_after_a_pause_of_the_coordinator(tmp_path):
    with start_federation(tmp_path) as federation:
        service = federation.service
        [coordinator], [worker] = federation.get_nodes("coordinator"), federation.get_nodes("worker")
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
        behavior_url = f"{federation.control_urls['a']}/behavior"
        behavior = urllib3.request("GET", behavior_url).json() | {"latency_median_ms": 3000, "latency_p99_ms": 3000}
        assert urllib3.request("PUT", behavior_url, json=behavior).status < 300
        request = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G", "timeout_s": TIMEOUT_S}
        # The worker is paused too, as on a suspended machine, so that no reply races with the deadline.
        os.kill(worker["pid"], signal.SIGSTOP)
        try:
            query_id = service.send_request("POST", "/v1/queries?wait=0", request).json()["id"]
            os.kill(coordinator["pid"], signal.SIGSTOP)
            time.sleep(TIMEOUT_S + 1)
        finally:
            for node in (coordinator, worker):
                os.kill(node["pid"], signal.SIGCONT)
        document = service.send_request("GET", f"/v1/queries/{query_id}?wait=60").json()
        check_promise(document["state"] == "complete", document["sites"])
