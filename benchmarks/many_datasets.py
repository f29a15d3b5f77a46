"""Measures the CPU time of repeated queries, and the time of variant lists, in a catalog of many small datasets.

python3 benchmarks/many_datasets.py [--sites 200] [--datasets 2000] [-- ARGUMENTS OF `fedvar cluster up`]
"""

import argparse
import itertools
import pathlib
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any

from local_cluster import LocalCluster, start_cluster
from many_files import write_file

QUERIES_PER_CLIENT = 125
IDLE_DURATION_S = 3
QUERIES = [
    {"kind": "count", "variant": "chr1:501:A:C"},
    {"kind": "exists", "variant": "chr1:502:A:C"},
    {"kind": "count", "region": "chr1:1-1000"},
    {"kind": "records", "region": "chr1:1-1000"},
]


def register_site(cluster: LocalCluster, directory: pathlib.Path, dataset_count: int) -> None:
    """Each dataset has two people, of whom one carries 20 variants."""
    site = {"url": f"{cluster.site_url}{directory.name}/", "max_concurrent_reads": 30}
    cluster.call_api("PUT", f"/v1/sites/{directory.name}", site)
    for index in range(dataset_count):
        (directory / str(index)).mkdir(parents=True)
        write_file(directory / str(index), 0)
        files = [{"path": f"{index}/0.vcf.gz", "index_path": f"{index}/0.vcf.gz.csi"}]
        cluster.register_dataset(f"{directory.name}-{index}", {"site": directory.name, "files": files})


def measure_queries(
    cluster: LocalCluster, name: str, query: dict[str, Any], client_count: int, query_count: int
) -> Any:
    """Returns the last result."""
    roles = ("coordinator", "worker")
    start_cpu_s, start_time = [cluster.measure_cpu_s(role) for role in roles], time.monotonic()
    with ProcessPoolExecutor(client_count) as executor:
        *_, result = executor.map(cluster.run_query, [query] * query_count)
    duration_s = time.monotonic() - start_time
    cpu_s = [cluster.measure_cpu_s(role) - start for role, start in zip(roles, start_cpu_s, strict=True)]
    costs = ", ".join(f"{role}s {1000 * total / query_count:.1f} ms" for role, total in zip(roles, cpu_s, strict=True))
    print(f"{name:24} {client_count} clients, {query_count} in {duration_s:.1f} s; CPU of each: {costs}", flush=True)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--executable", default="fedvar")
    parser.add_argument("--sites", type=int, default=200)
    parser.add_argument("--datasets", type=int, default=2000)
    parser.add_argument("--client-counts", default="8,64", help="more clients share more commits")
    parser.add_argument("--list-lengths", default="10000,250000")
    parser.add_argument("cluster_arguments", nargs="*")
    arguments = parser.parse_args()
    datasets_per_site = arguments.datasets // arguments.sites
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(arguments.executable, pathlib.Path(directory), [], arguments.cluster_arguments) as cluster,
    ):
        cluster.call_api("PUT", "/v1/assemblies/test", {"allow_missing_reference": True})
        cluster.call_api("DELETE", "/v1/sites/site")
        site_directories = [pathlib.Path(directory, f"site{index:03}") for index in range(arguments.sites)]
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda path: register_site(cluster, path, datasets_per_site), site_directories))
        measure_queries(cluster, "warm-up", QUERIES[0], 8, 1000)
        start_cpu_s = cluster.measure_cpu_s("coordinator") + cluster.measure_cpu_s("worker")
        time.sleep(IDLE_DURATION_S)
        idle_cpu_s = cluster.measure_cpu_s("coordinator") + cluster.measure_cpu_s("worker") - start_cpu_s
        print(f"Without queries the nodes use {idle_cpu_s / IDLE_DURATION_S:.2f} cores, which every figure includes.")
        for client_count, query in itertools.product(map(int, arguments.client_counts.split(",")), QUERIES):
            name = " ".join(query.values())
            result = measure_queries(cluster, name, query, client_count, QUERIES_PER_CLIENT * client_count)
            assert result["sample_count"] == 2 * datasets_per_site * arguments.sites
        for length in map(int, arguments.list_lengths.split(",")):
            variants = [f"chr1:{position}:A:C" for position in range(1, length + 1)]
            result = measure_queries(cluster, f"{length} variants", {"kind": "count", "variants": variants}, 1, 1)
            carrier_count = sum(entry["carrier_count"] for entry in result["variants"])
            assert carrier_count == 20 * datasets_per_site * arguments.sites


if __name__ == "__main__":
    main()
