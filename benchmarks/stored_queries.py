"""Measures how a local cluster ages: latency, memory, restart and repair at growing numbers of stored queries.

The `store_cost` example of fedvar-results fills the stopped cluster. It needs Linux.
"""

import argparse
import json
import os
import pathlib
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from typing import Any

from local_cluster import run_process, send_request


def measure_wait_s(condition: Callable[[], Any]) -> float:
    start_time = time.monotonic()
    while time.monotonic() < start_time + 300:
        try:
            if condition():
                return round(time.monotonic() - start_time, 2)
        except OSError:
            pass
        time.sleep(0.01)
    raise TimeoutError("the cluster did not become ready")


def read_resident_mib(node: Any) -> int:
    return int(pathlib.Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


class Experiment:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.description_path = arguments.directory / "cluster.json"
        self.description: Any = None

    def start_load(self) -> subprocess.Popen[bytes]:
        options = ["--scenario=hot", "--rate=400", "--duration-s=15", "--seed=1", "--format=summary", "--attach"]
        paths = [f"--federation={self.arguments.federation}", f"--directory={self.arguments.directory}"]
        return subprocess.Popen([self.arguments.binary, "bench", *options, *paths])

    def restart_coordinator(self, node: Any, is_emptied: bool) -> subprocess.Popen[bytes]:
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        if is_emptied:
            shutil.rmtree(node["data_directory"])
        with open(node["log_path"], "ab") as log:
            process = subprocess.Popen(node["command"], stderr=log)
        node["pid"], token = process.pid, self.description["admin_token"]
        serving_s = measure_wait_s(lambda: send_request("GET", node["url"] + "/v1/identity", token=token))
        copying_s = measure_wait_s(lambda: urllib.request.urlopen(node["url"] + "/readyz").read())
        print(f"emptied: {is_emptied}; serves after {serving_s} s, and has its copies {copying_s} s later", flush=True)
        return process

    def measure_cluster(self) -> None:
        arguments = self.arguments
        self.description_path.unlink(missing_ok=True)
        paths = [f"--federation={arguments.federation}", f"--directory={arguments.directory}"]
        with run_process([arguments.binary, "cluster", "up", *paths]):
            measure_wait_s(self.description_path.exists)
            self.description = json.loads(self.description_path.read_text())
            coordinators = self.description["nodes"][:3]
            # The first run fills the workers' caches.
            for _ in range(2):
                self.start_load().wait()
            print("resident MiB:", [read_resident_mib(node) for node in coordinators], flush=True)
            status = send_request("GET", coordinators[0]["url"] + "/v1/status", token=self.description["admin_token"])
            print(status["storage"], flush=True)
            followers = {node["rpc_address"] for node in status["coordinators"] if not node["is_leader"]}
            follower = next(node for node in coordinators if node["rpc_address"] in followers)
            self.restart_coordinator(follower, is_emptied=False)
            load = self.start_load()
            time.sleep(4)
            process = self.restart_coordinator(follower, is_emptied=True)
            load.wait()
        process.terminate()
        process.wait()

    def add_queries(self, query_count: int) -> None:
        peers = ",".join(node["rpc_address"] for node in self.description["nodes"][:3])
        options = [f"--query-count={query_count}", f"--document-size={self.arguments.document_size}", "--rate=1000000"]
        command = [self.arguments.store_cost, f"--directory={self.arguments.directory}", f"--peers={peers}", *options]
        subprocess.run(command, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/fedvar")
    parser.add_argument("--store-cost", default="target/release/examples/store_cost")
    parser.add_argument("--federation", type=pathlib.Path, required=True)
    parser.add_argument("--directory", type=pathlib.Path, required=True, help="a new directory for the cluster")
    parser.add_argument("--document-size", type=int, default=400)
    parser.add_argument("query_counts", type=int, nargs="+", help="the number of queries that each step adds")
    experiment = Experiment(parser.parse_args())
    experiment.measure_cluster()
    for query_count in experiment.arguments.query_counts:
        experiment.add_queries(query_count)
        experiment.measure_cluster()


if __name__ == "__main__":
    main()
