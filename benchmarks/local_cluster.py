"""A cluster and one site on loopback, for the benchmarks beside this file. It needs Linux."""

import contextlib
import json
import os
import pathlib
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from typing import Any


def send_request(method: str, url: str, body: Any = None, token: str = "") -> Any:
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers, method=method)
    with urllib.request.urlopen(request) as response:
        return json.loads(response.read() or "null")


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class LocalCluster:
    def __init__(self, description: Any, site_address: str, control_address: str) -> None:
        self.description = description
        self.site_url = f"http://{site_address}/"
        self.control_url = f"http://{control_address}"

    def call_api(self, method: str, path: str, body: Any = None) -> Any:
        return send_request(method, self.description["nodes"][0]["url"] + path, body, self.description["admin_token"])

    def register_dataset(self, dataset_id: str, body: dict[str, Any]) -> None:
        body = {"site": "site", "assembly": "test", "whole_genome": True, **body}
        document = self.call_api("PUT", f"/v1/datasets/{dataset_id}", body)
        while document["state"] != "active":
            assert document["state"] != "rejected", document
            time.sleep(0.2)
            document = self.call_api("GET", f"/v1/datasets/{dataset_id}")

    def count_carriers(self, dataset_id: str, **target: str) -> int:
        query = {"kind": "count", "datasets": [dataset_id], "timeout_s": 300, **target}
        return int(self.run_query(query)["carrier_count"])

    def run_query(self, query: dict[str, Any]) -> Any:
        """Returns the result, which must be complete."""
        document = self.call_api("POST", "/v1/queries?wait=60", {"assembly": "test", **query})
        while document["state"] == "running":
            document = self.call_api("GET", f"/v1/queries/{document['id']}?wait=60")
        assert document["state"] == "complete", document
        return document["result"]

    def reset_site_counters(self) -> Any:
        """Returns the counters once the site has no read in progress."""
        while send_request("GET", f"{self.control_url}/counters")["concurrency"] > 0:
            time.sleep(0.05)
        return send_request("DELETE", f"{self.control_url}/counters")

    def measure_cpu_s(self, role: str) -> float:
        return measure_cpu_s([node["pid"] for node in self.description["nodes"] if node["role"] == role])


def measure_cpu_s(process_ids: Sequence[int]) -> float:
    statuses = [pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in process_ids]
    return sum(int(fields[11]) + int(fields[12]) for fields in statuses) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def run_process(command: Sequence[str]) -> Iterator[subprocess.Popen[bytes]]:
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


@contextlib.contextmanager
def start_cluster(
    executable: str, site_directory: pathlib.Path, site_arguments: Sequence[str], cluster_arguments: Sequence[str]
) -> Iterator[LocalCluster]:
    """Serves site_directory as the site "site", with a cache_ttl_s of 0."""
    site_address, control_address = find_free_address(), find_free_address()
    site_command = [executable, "site", "--directory", str(site_directory), "--listen", site_address, *site_arguments]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_process([*site_command, "--control-listen", control_address]),
        run_process([executable, "cluster", "up", "--directory", directory, *cluster_arguments]) as launcher,
    ):
        description_path = pathlib.Path(directory, "cluster.json")
        while not description_path.exists():
            assert launcher.poll() is None, "the cluster did not start"
            time.sleep(0.1)
        cluster = LocalCluster(json.loads(description_path.read_text()), site_address, control_address)
        site = {"url": cluster.site_url, "max_concurrent_reads": 300, "cache_ttl_s": 0}
        cluster.call_api("PUT", "/v1/sites/site", site)
        yield cluster
