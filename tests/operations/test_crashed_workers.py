"""No permit goes to a worker that has just crashed."""

import time
from contextlib import ExitStack

from support.cluster import kill_node, restart_node, start_process
from support.federation import format_snv, start_federation
from support.polling import wait_until


def test_workers_that_return_one_by_one_get_the_unassigned_permits(tmp_path):
    with start_federation(tmp_path, "--workers", 6) as federation, ExitStack() as stack:
        federation.service.administer("PATCH", "/v1/sites/a", {"max_concurrent_reads": 10, "max_read_duration_s": 600})
        federation.add_dataset(federation.write_vcf("lab", "P1", [format_snv(100)]))
        [coordinator], workers = federation.get_nodes("coordinator"), federation.get_nodes("worker")
        for node in [coordinator, *workers]:
            kill_node(node)
        stack.enter_context(restart_node(coordinator))
        wait_until(lambda: federation.service.send_request("GET", "/readyz").status == 200)
        for worker in workers:
            stack.enter_context(start_process(*worker["command"][1:]))
            time.sleep(0.3)
        assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 1


def test_worker_is_not_drained_beside_one_that_has_just_crashed(tmp_path):
    with start_federation(tmp_path, "--workers", 2) as federation:
        running_worker, crashed_worker = federation.get_nodes("worker")
        kill_node(crashed_worker)
        path = f"/v1/workers/{running_worker['rpc_address']}/drain"
        response = federation.service.send_request("POST", path, None, federation.service.admin_token)
        assert (response.status, b"last_worker" in response.data) == (409, True)
