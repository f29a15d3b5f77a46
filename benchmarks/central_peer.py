"""Compares the CPU time of a query with that of ClickHouse, which holds every site's rows merged beforehand.

pip install -r benchmarks/central/requirements.txt; apt-get install clickhouse-server wrk
taskset -c 0-3 python3 benchmarks/central_peer.py --directory DIRECTORY [SYSTEM.WORKLOAD[+arrow] ...]

The systems are fedvar, chdb (the current ClickHouse) and server (Debian's). Caches are warm, and sites have no latency.
The peer has no denominators for unlisted variants, no distinct carriers, no durable IDs and no audit log, and its data
has left the sites. DIRECTORY keeps the federation and the tables for later runs.
"""

import argparse
import contextlib
import json
import os
import pathlib
import shutil
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from central.workloads import Targets, write_requests
from local_cluster import find_free_address, measure_cpu_s, run_process

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent / "central"
ARROW_MEDIA_TYPE = "application/vnd.apache.arrow.file"
COMPARED_REGION_COUNT = 100
# The connections with which each system reaches its lowest cost.
CONNECTION_COUNTS = {
    "fedvar.variant": 768,
    "chdb.variant": 6,
    "server.variant": 24,
    "fedvar.region": 48,
    "fedvar.region+arrow": 48,
    "chdb.region": 6,
    "chdb.region+arrow": 6,
    "server.region": 6,
    "fedvar.list": 3,
    "fedvar.list+arrow": 3,
    "chdb.list": 6,
    "chdb.list+arrow": 6,
    "chdb.list_dictionary": 6,
}
SERVER_COLUMNS = (
    "xpos UInt64, contig String, position UInt32, end UInt32, ref String, alt String, variant_id String, "
    "carrier_count UInt32, allele_count UInt32, homozygous_count UInt32, hemizygous_count UInt32, "
    "filtered_carrier_count UInt32, called_sample_count UInt32, allele_number UInt32, unlisted_sample_count UInt32, "
    "site_count UInt32, sample_count UInt32, missing_sample_count UInt32, off_target_carrier_count UInt32, "
    "carrier_frequency Float64, allele_frequency Float64, sites String"
)


@dataclass
class System:
    ports: list[str]
    process_ids_by_role: dict[str, list[int]]
    path: str = "/"
    token: str = ""

    def send_query(self, body: str | bytes, path: str = "") -> bytes:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"} if self.token else {}
        url, body = (
            f"http://127.0.0.1:{self.ports[0]}{path or self.path}",
            body.encode() if isinstance(body, str) else body,
        )
        with urllib.request.urlopen(urllib.request.Request(url, body, headers)) as response:
            return bytes(response.read())


@contextlib.contextmanager
def start_fedvar(executable: str) -> Iterator[System]:
    if not os.path.exists("federation"):
        options = ["--profile", "hospitals", "--people-scale", "0.25", "--directory", "federation"]
        subprocess.run([executable, "synth", *options], check=True)
        manifest = json.loads(pathlib.Path("federation/federation.json").read_text())
        pathlib.Path("federation/federation.json").write_text(json.dumps(remove_latencies(manifest)))
    shutil.rmtree("cluster", ignore_errors=True)
    options = ["--directory", "cluster", "--federation", "federation", "--workers", "3", "--cache-mib", "3072"]
    budgets = ["--user-variants-per-hour=2000000000", "--user-rows-per-hour=200000000000"]
    with run_process([executable, "cluster", "up", *options, *(f"--coordinator-argument={text}" for text in budgets)]):
        while not os.path.exists("cluster/cluster.json"):
            time.sleep(0.2)
        description = json.loads(pathlib.Path("cluster/cluster.json").read_text())
        nodes = description["nodes"]
        yield System(
            [node["url"].rsplit(":", 1)[1] for node in nodes if node["role"] == "coordinator"],
            {role: [node["pid"] for node in nodes if node["role"] == role] for role in ("coordinator", "worker")},
            "/v1/queries?wait=60",
            description["admin_token"],
        )


def remove_latencies(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: 0 if key.startswith(("latency_", "stall_")) else remove_latencies(v) for key, v in value.items()}
    return list(map(remove_latencies, value)) if isinstance(value, list) else value


@contextlib.contextmanager
def start_peer(*command: str) -> Iterator[System]:
    """Replaces PORT in `command`."""
    port = find_free_address().split(":")[1]
    with run_process([argument.replace("PORT", port) for argument in command]) as process:
        while True:
            with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", int(port))):
                break
            assert process.poll() is None, f"{command[0]} did not start"
            time.sleep(0.2)
        yield System([port], {"server": [process.pid]})


def load_peers(executable: str, fedvar: System, chdb: System, server: System) -> None:
    contigs = (line.split("\t") for line in pathlib.Path("federation/reference.fa.fai").read_text().splitlines())
    pathlib.Path("genome.bed").write_text("".join(f"{name}\t0\t{length}\n" for name, length, *_ in contigs))
    environment = os.environ | {"FEDVAR_URL": f"http://127.0.0.1:{fedvar.ports[0]}", "FEDVAR_TOKEN": fedvar.token}
    os.makedirs("rows", exist_ok=True)

    def export_rows(site: str) -> None:
        options = ["--regions-file", "genome.bed", "--sites", site, "--output", f"rows/{site}.parquet"]
        subprocess.run([executable, "query", "records", *options], env=environment, check=True)

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(export_rows, os.listdir("federation/sites")))
    for statement in filter(str.strip, (SCRIPT_DIRECTORY / "schema.sql").read_text().split(";\n")):
        chdb.send_query(statement)
    rows = chdb.send_query("SELECT * REPLACE (toJSONString(sites) AS sites) FROM variants ORDER BY xpos", "/TSV")
    engine = "MergeTree ORDER BY xpos SETTINGS index_granularity = 256"
    server.send_query(f"CREATE TABLE variants ({SERVER_COLUMNS}) ENGINE = {engine}")
    server.send_query(rows, "/?query=INSERT+INTO+variants+FORMAT+TSV")
    server.send_query("OPTIMIZE TABLE variants FINAL")
    pathlib.Path("variants.tsv").write_bytes(rows)


def compare_answers(fedvar: System, chdb: System) -> None:
    """Fails unless both systems have the same counts for one list, and the same rows in some regions."""

    def list_answers(workload: str, query_count: int) -> Iterator[tuple[Any, list[Any]]]:
        bodies = (pathlib.Path(f"requests/{name}.{workload}").read_text().splitlines() for name in ("fedvar", "chdb"))
        for body, statement in list(zip(*bodies, strict=True))[:query_count]:
            peer_rows = list(map(json.loads, chdb.send_query(statement).splitlines()))
            yield json.loads(fedvar.send_query(body)), peer_rows

    def select_fields(rows: list[Any], *names: str) -> list[Any]:
        return sorted([row[name] for name in (*names, "carrier_count", "allele_count")] for row in rows)

    for document, peer_rows in list_answers("list", 1):
        assert select_fields(document["result"]["variants"], "input") == select_fields(peer_rows, "v")
    for document, peer_rows in list_answers("region", COMPARED_REGION_COUNT):
        # The peer does not know that an indel before the region can extend into it through a repeat.
        start = int(document["query"]["region"].split(":")[1].split("-")[0])
        rows = [row for row in document["result"]["records"] if row["end"] >= start]
        assert select_fields(rows, "position", "ref", "alt") == select_fields(peer_rows, "position", "ref", "alt")


def measure_workload(system: System, name: str, duration_s: int) -> str:
    request_name, _, output_format = name.partition("+")
    environment = os.environ | {"REQUEST_FILE": f"requests/{request_name}", "PORTS": ",".join(system.ports)}
    environment |= {"TOKEN": system.token} if system.token else {}
    environment |= {"ACCEPT": ARROW_MEDIA_TYPE} if output_format else {}
    path = "/Arrow" if output_format and not system.token else system.path
    options = ["-t3", f"-c{CONNECTION_COUNTS[name]}", f"-d{duration_s}s", "--timeout", "60s"]
    command = ["wrk", *options, "-s", str(SCRIPT_DIRECTORY / "load.lua"), f"http://127.0.0.1:{system.ports[0]}{path}"]
    start_cpu_s = {role: measure_cpu_s(ids) for role, ids in system.process_ids_by_role.items()}
    output = subprocess.check_output(command, env=environment, text=True)
    success_count, failure_count, elapsed_s, byte_count, _, p99_ms = map(float, output.splitlines()[-1].split())
    cpu_ms = {
        role: 1000 * (measure_cpu_s(ids) - start_cpu_s[role]) / max(success_count, 1)
        for role, ids in system.process_ids_by_role.items()
    }
    roles = " + ".join(f"{role} {value:.3f}" for role, value in cpu_ms.items())
    return (
        f"{name:21}{sum(cpu_ms.values()):8.3f} ms ({roles}), {success_count / elapsed_s:.0f}/s, p99 {p99_ms:.0f} ms, "
        f"{byte_count / max(success_count + failure_count, 1):.0f} bytes, {failure_count:.0f} failed"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--executable", default="fedvar", type=lambda name: os.path.abspath(shutil.which(name) or name))
    parser.add_argument("--directory", required=True)
    parser.add_argument("--duration-s", type=int, default=10)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("workloads", nargs="*", default=list(CONNECTION_COUNTS))
    arguments = parser.parse_args()
    os.makedirs(arguments.directory, exist_ok=True)
    os.chdir(arguments.directory)
    for path in SCRIPT_DIRECTORY.glob("*.xml"):
        shutil.copy(path, ".")
    server_options = ["--config-file=server_config.xml", "--", "--http_port=PORT", f"--path={os.getcwd()}/server_data/"]
    with (
        start_fedvar(arguments.executable) as fedvar,
        start_peer(sys.executable, str(SCRIPT_DIRECTORY / "chdb_server.py"), "PORT") as chdb,
        start_peer("clickhouse-server", *server_options) as server,
    ):
        if not os.path.exists("variants.tsv"):
            load_peers(arguments.executable, fedvar, chdb, server)
        targets = Targets(pathlib.Path("federation/reference.fa"), pathlib.Path("variants.tsv"), arguments.seed)
        write_requests(pathlib.Path("requests"), targets)
        compare_answers(fedvar, chdb)
        for name in arguments.workloads:
            system = {"fedvar": fedvar, "chdb": chdb, "server": server}[name.split(".")[0]]
            # The first run warms the caches.
            measure_workload(system, name, arguments.duration_s)
            print(measure_workload(system, name, arguments.duration_s), flush=True)


if __name__ == "__main__":
    main()
