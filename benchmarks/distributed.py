"""Deploys a generated federation on several machines, for `fedvar bench --attach`.

Every host needs the binary, the certificates, the federation's manifest and its reference at the same
paths, and a site host also needs the files. Run `start` on each host, then `register` on one.
The first three coordinators are the voters.
"""

import argparse
import contextlib
import json
import os
import signal
import ssl
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

COORDINATOR_PORT = 7001
RPC_PORT = 7101
FIRST_SITE_PORT = 9000
FIRST_CONTROL_PORT = 11000
VOTER_COUNT = 3
DATASET_FIELDS = ("targets_path", "samples_path", "queryable_columns", "trust_index")
BEHAVIOR_FIELDS = (
    "max_concurrent_reads",
    "max_read_duration_s",
    "latency_median_ms",
    "latency_p99_ms",
    "stall_probability",
    "stall_ms",
    "bandwidth_mbit_s",
)


class Deployment:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.federation = json.loads((arguments.federation / "federation.json").read_text())
        self.ca_file = str(arguments.certificates / "ca.pem")
        self.urls = [f"https://{host}:{COORDINATOR_PORT}" for host in arguments.coordinators]

    def get_site_host(self, site_index: int) -> str:
        return str(self.arguments.sites[site_index % len(self.arguments.sites)])

    def list_local_sites(self) -> list[tuple[int, dict[str, Any]]]:
        sites = enumerate(self.federation["sites"])
        return [(index, site) for index, site in sites if self.get_site_host(index) == self.arguments.host]

    def start_process(self, name: str, command: list[str], **options: object) -> None:
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in options.items() if value is not None]
        self.arguments.directory.mkdir(parents=True, exist_ok=True)
        with (self.arguments.directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen([self.arguments.binary, *command, *flags], stdout=log, stderr=log)
        (self.arguments.directory / f"{name}.pid").write_text(str(process.pid))

    def stop_nodes(self) -> None:
        for path in self.arguments.directory.glob("*.pid"):
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(path.read_text()), signal.Signals[self.arguments.signal])
            path.unlink()

    def start_nodes(self) -> None:
        arguments, host = self.arguments, self.arguments.host
        peers = ",".join(f"{coordinator}:{RPC_PORT}" for coordinator in arguments.coordinators[:VOTER_COUNT])
        tls = {
            "tls_certificate": arguments.certificates / "server.pem",
            "tls_key": arguments.certificates / "server.key",
        }
        node = {"data_directory": arguments.directory / "node", "certificate_directory": arguments.certificates}
        tuning = [f"--tuning={assignment}" for assignment in arguments.tuning]
        address, listen = f"{host}:{RPC_PORT}", f"0.0.0.0:{RPC_PORT}"
        if host in arguments.coordinators:
            options = {"listen": f"0.0.0.0:{COORDINATOR_PORT}", "rpc_listen": listen, "rpc_address": address}
            options["hot_cache_mib"] = arguments.hot_cache_mib
            self.start_process("coordinator", ["coordinator", *tuning], peers=peers, **options, **node, **tls)
        if host in arguments.workers:
            options = {"listen": listen, "advertise": address, "cache_mib": arguments.worker_cache_mib}
            options["failure_domain"] = arguments.failure_domain
            self.start_process("worker", ["worker", *tuning], coordinators=peers, **options, **node)
        for index, site in self.list_local_sites():
            self.start_process(
                site["id"],
                ["site", "--computed"] if site.get("is_computed") else ["site"],
                directory=arguments.federation / site["directory"],
                listen=f"0.0.0.0:{FIRST_SITE_PORT + index}",
                control_listen=f"127.0.0.1:{FIRST_CONTROL_PORT + index}",
                **{field: site[field] for field in BEHAVIOR_FIELDS},
                **tls,
            )

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        headers = {"Authorization": f"Bearer {os.environ['FEDVAR_ADMIN_TOKEN']}"}
        content = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.urls[0] + path, content, headers, method=method)
        with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=self.ca_file)) as response:
            return json.load(response)

    def register_site(self, site_index: int, site: dict[str, Any]) -> None:
        settings = {field: site[field] for field in ("max_concurrent_reads", "max_read_duration_s", "cache_ttl_s")}
        url = f"https://{self.get_site_host(site_index)}:{FIRST_SITE_PORT + site_index}/"
        self.send_request("PUT", f"/v1/sites/{site['id']}", {"url": url, "ca_file": self.ca_file, **settings})
        for dataset in site["datasets"]:
            files = [{key: value for key, value in file.items() if key != "size"} for file in dataset["files"]]
            body = {"site": site["id"], "assembly": self.federation["assembly"], "files": files, "whole_genome": True}
            if "summary_path" in dataset:
                body.update(files=[], summary_path=dataset["summary_path"])
            body.update({key: dataset[key] for key in DATASET_FIELDS if key in dataset})
            document = self.send_request("PUT", f"/v1/datasets/{dataset['id']}", body)
            while document["state"] != "active":
                if document["state"] == "rejected":
                    raise RuntimeError(f"dataset {dataset['id']} was rejected: {document['error']}")
                time.sleep(0.5)
                document = self.send_request("GET", f"/v1/datasets/{dataset['id']}")

    def add_non_voters(self) -> None:
        token = os.environ["FEDVAR_ADMIN_TOKEN"]
        environment = {**os.environ, "FEDVAR_URL": self.urls[0], "FEDVAR_TOKEN": token, "FEDVAR_CA_FILE": self.ca_file}
        for host in self.arguments.coordinators[VOTER_COUNT:]:
            command = [self.arguments.binary, "admin", "coordinator", "add", "--non-voter", f"{host}:{RPC_PORT}"]
            subprocess.run(command, env=environment, check=True)

    def register_federation(self) -> None:
        self.add_non_voters()
        paths = {f"{name}_url": self.federation[f"{name}_path"] for name in ("reference", "annotation")}
        urls = {field: (self.arguments.federation / path).absolute().as_uri() for field, path in paths.items()}
        self.send_request("PUT", f"/v1/assemblies/{self.federation['assembly']}", urls)
        with ThreadPoolExecutor(40) as executor:
            list(executor.map(lambda entry: self.register_site(*entry), enumerate(self.federation["sites"])))
        remote_node = {"role": "coordinator", "pid": 0, "data_directory": "", "log_path": "", "command": []}
        nodes = [{"id": url, "url": url, **remote_node} for url in self.urls]
        description = {"admin_token": os.environ["FEDVAR_ADMIN_TOKEN"], "ca_file": self.ca_file, "nodes": nodes}
        self.arguments.directory.mkdir(parents=True, exist_ok=True)
        (self.arguments.directory / "cluster.json").touch(0o600)
        (self.arguments.directory / "cluster.json").write_text(json.dumps(description))

    def print_counters(self) -> None:
        for index, site in self.list_local_sites():
            with urllib.request.urlopen(f"http://127.0.0.1:{FIRST_CONTROL_PORT + index}/counters") as response:
                print(json.dumps({"site": site["id"], **json.load(response)}))


def main() -> None:
    actions = {
        "start": Deployment.start_nodes,
        "stop": Deployment.stop_nodes,
        "register": Deployment.register_federation,
        "counters": Deployment.print_counters,
    }
    parser = argparse.ArgumentParser(description=__doc__, epilog="FEDVAR_ADMIN_TOKEN holds the admin token.")
    parser.add_argument("action", choices=actions)
    parser.add_argument("--host", required=True, help="this host's name in the lists of hosts")
    parser.add_argument("--binary", default="fedvar")
    for name in ("federation", "certificates", "directory"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    for name in ("coordinators", "workers", "sites"):
        parser.add_argument(f"--{name}", type=lambda text: text.split(","), required=True, metavar="HOST,...")
    parser.add_argument("--worker-cache-mib", type=float)
    parser.add_argument("--failure-domain", help="this host's region or rack")
    parser.add_argument("--hot-cache-mib", type=float)
    parser.add_argument("--tuning", action="append", default=[])
    parser.add_argument("--signal", choices=("SIGTERM", "SIGKILL"), default="SIGTERM", help="the signal of `stop`")
    arguments = parser.parse_args()
    actions[arguments.action](Deployment(arguments))


if __name__ == "__main__":
    main()
