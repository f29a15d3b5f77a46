"""Deploys a generated federation on several machines, for `fedvar bench --attach`.

Every host needs the binary, the certificates, the federation's manifest and its reference at the same
paths, and a site host also needs the files. Run `start` on each host, then `register` and `attach` on the
load driver's host. To add hosts, run `start` on them and `attach` again, with the longer lists.
The first three coordinators are the voters. A host can have several roles.
"""

import argparse
import contextlib
import json
import os
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

VOTER_COUNT = 3
CONCURRENT_REGISTRATION_COUNT = 64
POLL_INTERVAL_S = 0.5
RETRY_TIMEOUT_S = 60
# A site's readers have changed within this time after a worker has joined.
STABLE_DURATION_S = 10
RESIDENT_SETTINGS = {"resident": "counts", "stale_if_error_s": 86_400}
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
        self.ssl_context = ssl.create_default_context(cafile=self.ca_file)
        self.api_port, self.rpc_port, self.worker_port, self.first_site_port = (
            arguments.first_port + offset for offset in range(4)
        )
        self.urls = [f"https://{host}:{self.api_port}" for host in arguments.coordinators]

    def get_site_host(self, site_index: int) -> str:
        return str(self.arguments.sites[site_index % len(self.arguments.sites)])

    def get_site_port(self, site_index: int) -> int:
        return int(self.first_site_port + 2 * site_index)

    def get_site_url(self, site_index: int) -> str:
        return f"https://{self.get_site_host(site_index)}:{self.get_site_port(site_index)}/"

    def get_control_address(self, site_index: int) -> str:
        return f"127.0.0.1:{self.get_site_port(site_index) + 1}"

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
        arguments, host, listen_address = self.arguments, self.arguments.host, self.arguments.listen_address
        peers = ",".join(f"{coordinator}:{self.rpc_port}" for coordinator in arguments.coordinators[:VOTER_COUNT])
        tls = {
            "tls_certificate": arguments.certificates / "server.pem",
            "tls_key": arguments.certificates / "server.key",
        }
        tuning = [f"--tuning={assignment}" for assignment in arguments.tuning]
        if host in arguments.coordinators:
            self.start_process(
                "coordinator",
                ["coordinator", *tuning],
                peers=peers,
                listen=f"{listen_address}:{self.api_port}",
                rpc_listen=f"{listen_address}:{self.rpc_port}",
                rpc_address=f"{host}:{self.rpc_port}",
                hot_cache_mib=arguments.hot_cache_mib,
                data_directory=arguments.directory / "coordinator",
                certificate_directory=arguments.certificates,
                **tls,
            )
        if host in arguments.workers:
            self.start_process(
                "worker",
                ["worker", *tuning],
                coordinators=peers,
                listen=f"{listen_address}:{self.worker_port}",
                advertise=f"{host}:{self.worker_port}",
                cache_mib=arguments.worker_cache_mib,
                failure_domain=arguments.failure_domain,
                data_directory=arguments.directory / "worker",
                certificate_directory=arguments.certificates,
            )
        for index, site in self.list_local_sites():
            self.start_process(
                site["id"],
                ["site", "--computed"] if site.get("is_computed") else ["site"],
                directory=arguments.federation / site["directory"],
                listen=f"{listen_address}:{self.get_site_port(index)}",
                control_listen=self.get_control_address(index),
                runtime_threads=arguments.site_threads,
                **{field: site[field] for field in BEHAVIOR_FIELDS},
                **tls,
            )

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        """Retries for RETRY_TIMEOUT_S while the coordinator refuses connections, or answers 429 or 503."""
        headers = {"Authorization": f"Bearer {os.environ['FEDVAR_ADMIN_TOKEN']}"}
        content = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.urls[0] + path, content, headers, method=method)
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while True:
            try:
                with urllib.request.urlopen(request, context=self.ssl_context) as response:
                    return json.load(response)
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503) or time.monotonic() > deadline:
                    raise RuntimeError(f"{method} {path} returned {error.code}: {error.read().decode()}") from error
            except urllib.error.URLError as error:
                if not isinstance(error.reason, ConnectionError) or time.monotonic() > deadline:
                    raise
            time.sleep(POLL_INTERVAL_S)

    def register_site(self, site_index: int, site: dict[str, Any]) -> None:
        settings = {field: site[field] for field in ("max_concurrent_reads", "max_read_duration_s", "cache_ttl_s")}
        settings.update(RESIDENT_SETTINGS if self.arguments.resident else {})
        body = {"url": self.get_site_url(site_index), "ca_file": self.ca_file, **settings}
        self.send_request("PUT", f"/v1/sites/{site['id']}", body)

    def register_dataset(self, site_id: str, dataset: dict[str, Any]) -> None:
        files = [{key: value for key, value in file.items() if key != "size"} for file in dataset["files"]]
        body = {"site": site_id, "assembly": self.federation["assembly"], "files": files}
        if "summary_path" in dataset:
            body.update(files=[], summary_path=dataset["summary_path"])
        body.update({key: dataset[key] for key in DATASET_FIELDS if key in dataset})
        body["whole_genome"] = "targets_path" not in dataset
        document = self.send_request("PUT", f"/v1/datasets/{dataset['id']}", body)
        while document["state"] != "active":
            if document["state"] == "rejected":
                raise RuntimeError(f"dataset {dataset['id']} was rejected: {document['error']}")
            time.sleep(POLL_INTERVAL_S)
            document = self.send_request("GET", f"/v1/datasets/{dataset['id']}")

    def register_federation(self) -> None:
        paths = {f"{name}_url": self.federation[f"{name}_path"] for name in ("reference", "annotation")}
        urls = {field: (self.arguments.federation / path).absolute().as_uri() for field, path in paths.items()}
        self.send_request("PUT", f"/v1/assemblies/{self.federation['assembly']}", urls)
        sites = self.federation["sites"]
        # Each site's datasets are spread over the whole order, so that a large site is never the only one left.
        datasets = [
            (index / len(site["datasets"]), site["id"], dataset)
            for site in sites
            for index, dataset in enumerate(site["datasets"])
        ]
        datasets.sort(key=lambda entry: entry[0])
        with ThreadPoolExecutor(CONCURRENT_REGISTRATION_COUNT) as executor:
            list(executor.map(lambda entry: self.register_site(*entry), enumerate(sites)))
            list(executor.map(lambda entry: self.register_dataset(*entry[1:]), datasets))

    def add_non_voters(self) -> None:
        token = os.environ["FEDVAR_ADMIN_TOKEN"]
        environment = {**os.environ, "FEDVAR_URL": self.urls[0], "FEDVAR_TOKEN": token, "FEDVAR_CA_FILE": self.ca_file}
        members = {entry["rpc_address"] for entry in self.send_request("GET", "/v1/status")["coordinators"]}
        for address in (f"{host}:{self.rpc_port}" for host in self.arguments.coordinators[VOTER_COUNT:]):
            if address not in members:
                command = [self.arguments.binary, "admin", "coordinator", "add", "--non-voter", address]
                subprocess.run(command, env=environment, check=True)

    def wait_until_loaded(self) -> None:
        """Returns once all nodes have been ready, and no worker has loaded resident data, for STABLE_DURATION_S."""
        stable_since = time.monotonic()
        while time.monotonic() - stable_since < STABLE_DURATION_S:
            time.sleep(POLL_INTERVAL_S)
            status = self.send_request("GET", "/v1/status")
            workers = [worker for worker in status["workers"] if worker["is_reachable"]]
            if (
                len(workers) < len(self.arguments.workers)
                or any(worker["resident"]["is_loading"] for worker in workers)
                or not all(coordinator["is_ready"] for coordinator in status["coordinators"])
            ):
                stable_since = time.monotonic()

    def prepare_attachment(self) -> None:
        """Writes cluster.json. It lists this host's sites, so that the load driver checks their counters."""
        self.add_non_voters()
        self.wait_until_loaded()
        unused_fields = {"data_directory": "", "log_path": "", "command": []}
        nodes = [{"role": "coordinator", "id": url, "url": url, "pid": 0, **unused_fields} for url in self.urls]
        for index, site in self.list_local_sites():
            pid = int((self.arguments.directory / f"{site['id']}.pid").read_text())
            urls = {"url": self.get_site_url(index), "control_url": f"http://{self.get_control_address(index)}"}
            nodes.append({"role": "site", "id": site["id"], "pid": pid, **urls, **unused_fields})
        description = {"admin_token": os.environ["FEDVAR_ADMIN_TOKEN"], "ca_file": self.ca_file, "nodes": nodes}
        self.arguments.directory.mkdir(parents=True, exist_ok=True)
        (self.arguments.directory / "cluster.json").touch(0o600)
        (self.arguments.directory / "cluster.json").write_text(json.dumps(description))

    def print_counters(self) -> None:
        for index, site in self.list_local_sites():
            with urllib.request.urlopen(f"http://{self.get_control_address(index)}/counters") as response:
                print(json.dumps({"site": site["id"], **json.load(response)}))


def main() -> None:
    actions = {
        "start": Deployment.start_nodes,
        "stop": Deployment.stop_nodes,
        "register": Deployment.register_federation,
        "attach": Deployment.prepare_attachment,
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
    parser.add_argument("--listen-address", default="0.0.0.0")
    parser.add_argument("--first-port", type=int, default=7001, help="the service uses 3 ports, and each site 2 more")
    parser.add_argument("--resident", action="store_true", help="`register` gives every site `resident: counts`")
    parser.add_argument("--site-threads", type=int, help="the runtime threads of each site")
    parser.add_argument("--worker-cache-mib", type=float)
    parser.add_argument("--failure-domain", help="this host's region or rack")
    parser.add_argument("--hot-cache-mib", type=float)
    parser.add_argument("--tuning", action="append", default=[])
    parser.add_argument("--signal", choices=("SIGTERM", "SIGKILL"), default="SIGTERM", help="the signal of `stop`")
    arguments = parser.parse_args()
    actions[arguments.action](Deployment(arguments))


if __name__ == "__main__":
    main()
