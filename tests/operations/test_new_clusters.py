"""The creation of a cluster, by empty coordinators, by force and by a restore, must not hide the data of another."""

import shutil
import subprocess
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

import pytest
from support.cluster import kill_node, restart_node
from support.federation import start_federation
from support.paths import BINARY
from support.polling import poll_condition, wait_until
from support.ports import reserve_port


def restart_empty_coordinators(federation, stack):
    """Returns the response of the new cluster to a request for a site of the former one."""
    nodes = federation.get_nodes("coordinator")
    for node in nodes:
        kill_node(node)
    for node in nodes:
        shutil.rmtree(node["data_directory"])
        stack.enter_context(restart_node(node))
    return lambda: federation.service.send_request("GET", "/v1/sites/a", token=federation.service.admin_token)


def test_running_worker_prevents_a_second_cluster(tmp_path):
    with start_federation(tmp_path, "--coordinators", 3) as federation, ExitStack() as stack:
        get_site = restart_empty_coordinators(federation, stack)
        assert not poll_condition(lambda: get_site().status != 503, 3)
        assert "of an earlier cluster calls it" in str(federation.get_status()["coordinators"])
        kill_node(federation.get_nodes("worker")[0])
        wait_until(lambda: get_site().status == 404)


def test_non_voter_is_refused_at_a_new_address(tmp_path):
    with start_federation(tmp_path, "--coordinators", 3) as federation:
        voter, _, non_voter = federation.get_nodes("coordinator")
        federation.run_command("admin", "coordinator", "add", "--non-voter", non_voter["rpc_address"])
        wait_until(lambda: len({node["last_log_index"] for node in federation.get_status()["coordinators"]}) == 1)
        for node in federation.get_nodes("coordinator"):
            kill_node(node)

        def force_new_cluster(node, *options):
            addresses = ["--listen", "127.0.0.1:0", "--rpc-listen", f"127.0.0.1:{reserve_port()}"]
            arguments = ["--data-directory", node["data_directory"], *addresses, "--force-new-cluster", *options]
            return federation.run_command("coordinator", *arguments, check=False)

        process = force_new_cluster(non_voter)
        assert process.returncode != 0 and "is a non-voter" in process.stderr, process.stderr
        assert [force_new_cluster(voter).returncode, force_new_cluster(non_voter, "--allow-non-voter").returncode] == [
            0,
            0,
        ]


@pytest.mark.parametrize("options", [[], ["--audit-only"]])
def test_restore_stops_at_an_earlier_release(tmp_path, options):
    """Releases up to 0.4 give 400 for a step that they cannot decode, and accept every other request."""
    accepted_paths = []

    class EarlierRelease(BaseHTTPRequestHandler):
        def do_POST(self):
            is_unknown = b"CheckFormat" in self.rfile.read(int(self.headers["Content-Length"]))
            accepted_paths.extend([] if is_unknown else [self.path])
            self.send_response(400 if is_unknown else 204)
            self.end_headers()

    with start_federation(tmp_path) as federation, HTTPServer(("127.0.0.1", 0), EarlierRelease) as server:
        federation.run_command("admin", "backup", "backup")
        Thread(target=server.serve_forever, daemon=True).start()
        environment = {"FEDVAR_URL": f"http://127.0.0.1:{server.server_port}", "FEDVAR_TOKEN": "token"}
        command = [BINARY, "admin", "restore", tmp_path / "backup", *options]
        process = subprocess.run(command, env=environment, capture_output=True, text=True)
        server.shutdown()
    assert (process.returncode, accepted_paths) == (1, []) and "earlier release" in process.stderr, process.stderr
