"""Measures counts that wait for a paused site, on the running cluster of `fedvar demo --directory DIRECTORY`.

It prints the coordinators' added memory, their idle CPU, and the time from the site's return to the last answer.
"""

import argparse
import json
import pathlib
import time
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import urllib3
from lists import draw_variants
from local_cluster import measure_cpu_s, send_request

QUERIES_PER_USER = 1000
IDLE_DURATION_S = 10


def submit_queries(url: str, token: str, variants: list[str]) -> list[str]:
    retries = urllib3.Retry(total=100, status_forcelist=[429, 503], allowed_methods=None)
    pool = urllib3.PoolManager(headers={"Authorization": f"Bearer {token}"}, retries=retries)
    options = {"kind": "count", "assembly": "synthetic", "wait_for_sites": True, "site_detail": "none"}
    bodies = (options | {"variant": variant} for variant in variants)
    return [pool.request("POST", f"{url}/v1/queries?wait=0", json=body).json()["id"] for body in bodies]


def measure_memory_mib(process_id: int) -> float:
    return int(pathlib.Path(f"/proc/{process_id}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path)
    parser.add_argument("--users", type=int, default=100)
    arguments = parser.parse_args()
    description = json.loads(next(arguments.directory.glob("**/cluster.json")).read_text())
    coordinators = [node for node in description["nodes"] if node["role"] == "coordinator"]
    process_ids, reference_path = [node["pid"] for node in coordinators], next(arguments.directory.glob("**/*.fa"))

    def call_api(method: str, path: str, body: Any = None) -> Any:
        return send_request(method, coordinators[0]["url"] + path, body, description["admin_token"])

    users = range(arguments.users)
    tokens = [call_api("POST", "/v1/tokens", {"user": f"waiting{index}"})["token"] for index in users]
    urls = [coordinators[index % len(coordinators)]["url"] for index in users]
    lists = [draw_variants(reference_path, QUERIES_PER_USER) for _ in users]
    site_path = "/v1/sites/" + call_api("GET", "/v1/sites")["sites"][0]["id"]
    call_api("PATCH", site_path, {"paused": True})
    initial_sizes, start_time = [measure_memory_mib(pid) for pid in process_ids], time.monotonic()
    with ProcessPoolExecutor(len(users)) as executor:
        last_ids = [ids[-1] for ids in executor.map(submit_queries, urls, tokens, lists)]
    print(f"Submitted {len(users) * QUERIES_PER_USER} queries in {time.monotonic() - start_time:.0f} s", flush=True)
    for query_id in last_ids:
        while call_api("GET", f"/v1/queries/{query_id}")["interim"]["sample_count"] == 0:
            time.sleep(1)
    print(f"The other sites had answered after {time.monotonic() - start_time:.0f} s", flush=True)

    cpu_s = measure_cpu_s(process_ids)
    time.sleep(IDLE_DURATION_S)
    core_count = (measure_cpu_s(process_ids) - cpu_s) / IDLE_DURATION_S
    sizes = [round(measure_memory_mib(pid) - size) for pid, size in zip(process_ids, initial_sizes, strict=True)]
    print(f"While they wait: {sizes} MiB more, and {core_count:.2f} cores", flush=True)

    cpu_s, start_time = measure_cpu_s(process_ids), time.monotonic()
    call_api("PATCH", site_path, {"paused": False})
    for query_id in last_ids:
        document = call_api("GET", f"/v1/queries/{query_id}?wait=600")
        assert document["state"] == "complete", document
    duration_s, cpu_s = time.monotonic() - start_time, measure_cpu_s(process_ids) - cpu_s
    print(f"Each user's last query ended after {duration_s:.0f} s, and {cpu_s:.0f} s of the coordinators' CPU")


if __name__ == "__main__":
    main()
