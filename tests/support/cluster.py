"""Starts, pauses and kills the processes of a local cluster."""

import json
import os
import signal
import subprocess
from contextlib import ExitStack, contextmanager
from urllib.parse import urlsplit

import urllib3

from support.paths import BINARY
from support.polling import wait_until
from support.ports import is_listening


@contextmanager
def start_process(*arguments):
    with subprocess.Popen([BINARY, *map(str, arguments)], stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def start_coordinator(directory, ports, *options):
    """Runs a cluster of one coordinator, whose admin token is in `directory / "token"`."""
    (directory / "token").write_text("a" * 64)
    addresses = ["--listen", f"127.0.0.1:{ports[0]}", "--rpc-listen", f"127.0.0.1:{ports[1]}"]
    files = ["--data-directory", directory / "data", "--admin-token-file", directory / "token"]
    with start_process("coordinator", *addresses, *files, *options) as process:
        wait_until(lambda: process.poll() is not None or is_listening(ports[0]))
        yield process


class Service:
    """`GRCh38` has the datasets of sites a and b. `degraded` has one at site a and one at a stopped site."""

    def __init__(self, description):
        self.urls = [node["url"] for node in description["nodes"] if node["role"] == "coordinator"]
        self.url = self.urls[0]
        self.nodes = description["nodes"]
        self.admin_token = description["admin_token"]
        self.site_processes = {}
        self.token = self.administer("POST", "/v1/tokens", {"user": "researcher"})["token"]

    def send_request(self, method, path, body=None, token=None):
        headers = {"Authorization": f"Bearer {token or self.token}"}
        return urllib3.request(method, self.url + path, json=body, headers=headers, retries=False, timeout=60)

    def administer(self, method, path, body):
        response = self.send_request(method, path, body, self.admin_token)
        assert response.status in (200, 201), response.data
        return response.json()

    def register_resource(self, path, body):
        response = self.send_request("PUT", f"/v1/{path}", body, self.admin_token)
        assert response.status < 300, response.data
        wait_until(lambda: self.administer("GET", f"/v1/{path}", None).get("state", "active") == "active")

    @contextmanager
    def register_temporarily(self, resources):
        with ExitStack() as stack:
            for path, body in resources.items():
                stack.callback(self.send_request, "DELETE", f"/v1/{path}", None, self.admin_token)
                self.register_resource(path, body)
            yield

    def run_query(self, **request):
        return self.send_request("POST", "/v1/queries?wait=60", {"assembly": "GRCh38", **request}).json()

    def run_command(self, *arguments):
        environment = os.environ | {"FEDVAR_URL": ",".join(self.urls), "FEDVAR_TOKEN": self.token}
        command = [BINARY, "query", *map(str, arguments)]
        return subprocess.run(command, env=environment | {"FEDVAR_ASSEMBLY": "GRCh38"}, capture_output=True, text=True)


@contextmanager
def start_cluster(directory, *options):
    with start_process("cluster", "up", "--directory", directory, "--workers", 2, *options) as process:
        wait_until(lambda: process.poll() is not None or (directory / "cluster.json").exists())
        yield Service(json.loads((directory / "cluster.json").read_text()))


def kill_node(node, signal_number=signal.SIGKILL):
    """Waits until the process is reaped. A handle of `/proc/PID` stays with it when its ID is reused."""
    directory_descriptor = os.open(f"/proc/{node['pid']}", os.O_RDONLY)
    try:
        os.kill(node["pid"], signal_number)
        wait_until(lambda: not os.access("stat", os.F_OK, dir_fd=directory_descriptor))
    finally:
        os.close(directory_descriptor)


@contextmanager
def restart_node(node):
    with start_process(*node["command"][1:]) as process:
        try:
            wait_until(lambda: is_listening(urlsplit(node["url"]).port))
            yield process
        finally:
            process.kill()


@contextmanager
def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)
