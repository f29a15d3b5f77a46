"""Counts the carriers of uncached variants in one file of 75,000 samples, with fedvar and with bcftools.

Both read the same site, which has no bandwidth limit, and each answer is compared with bcftools'.

    fedvar synth --profile wide --directory wide
    python3 benchmarks/wide_file.py wide [-- ARGUMENTS OF `fedvar cluster up`]
"""

import argparse
import pathlib
import random
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial

from local_cluster import LocalCluster, start_cluster

FILES = {
    "stock TBI": {"path": "all.vcf.gz", "index_path": "all.vcf.gz.tbi"},
    "CSI, min_shift 6": {"path": "all.vcf.gz", "index_path": "fine.csi"},
    "summary": {"path": "all.vcf.gz", "index_path": "all.vcf.gz.tbi", "summary_path": "all.vcf.gz.fvs"},
}


def prepare_files(executable: str, data_path: pathlib.Path, reference_path: pathlib.Path) -> list[str]:
    """Writes the fine index and the summary unless they exist, and returns the positions of the biallelic SNVs."""
    list_path = data_path.with_name("snvs.txt")
    if not list_path.exists():
        subprocess.run(
            ["bcftools", "index", "-f", "-m6", "--threads=4", "-o", "fine.csi", data_path],
            cwd=data_path.parent,
            check=True,
        )
        subprocess.run([executable, "summarize", data_path, "--reference", reference_path], check=True)
        lines = subprocess.check_output(
            f"bgzip -@4 -dc '{data_path}' | cut -f1,2,4,5 | grep -v '^#'", shell=True, text=True
        )
        variants = [
            ":".join(fields) for fields in map(str.split, lines.splitlines()) if len(fields[2] + fields[3]) == 2
        ]
        list_path.write_text("\n".join(variants))
    return list_path.read_text().split()


def count_with_bcftools(url: str, thread_count: int, variant: str) -> int:
    contig, position, reference, alternate = variant.split(":")
    view = f"bcftools view --threads {thread_count} -Ou -r {contig}:{position} '{url}'"
    query = f"""bcftools query -i 'POS={position} && REF="{reference}" && ALT="{alternate}"' -f '[%GT\\n]'"""
    with tempfile.TemporaryDirectory() as directory:
        return sum(
            "1" in call
            for call in subprocess.check_output(f"{view} | {query}", shell=True, cwd=directory, text=True).split()
        )


def count_with_fedvar(cluster: LocalCluster, dataset_id: str, variant: str) -> int:
    return cluster.count_carriers(dataset_id, variant=variant)


def measure_cpu_s(cluster: LocalCluster) -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime + cluster.measure_cpu_s("worker")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("federation", type=pathlib.Path)
    parser.add_argument("--executable", default="fedvar")
    parser.add_argument("--variant-count", type=int, default=12)
    parser.add_argument("--latency-ms", nargs=2, default=["30", "150"], metavar=("MEDIAN", "P99"))
    parser.add_argument("--without-bcftools", action="store_true")
    parser.add_argument("cluster_arguments", nargs="*")
    arguments = parser.parse_intermixed_args()
    federation = arguments.federation.resolve()
    data_path, reference_path = next(federation.glob("sites/*/*/all.vcf.gz")), federation / "reference.fa"
    variants = random.Random(1).sample(
        prepare_files(arguments.executable, data_path, reference_path), arguments.variant_count
    )
    site_arguments = ["--latency-median-ms", arguments.latency_ms[0], "--latency-p99-ms", arguments.latency_ms[1]]
    with start_cluster(arguments.executable, data_path.parent, site_arguments, arguments.cluster_arguments) as cluster:
        cluster.call_api("PUT", "/v1/assemblies/test", {"reference_url": reference_path.as_uri()})
        readers: dict[str, Callable[[str], int]] = {}
        for index, (name, file) in enumerate(FILES.items()):
            cluster.register_dataset(f"d{index}", {"files": [file]})
            readers[f"fedvar, {name}"] = partial(count_with_fedvar, cluster, f"d{index}")
        url = f"{cluster.site_url}all.vcf.gz"
        if not arguments.without_bcftools:
            readers["bcftools, stock TBI"] = partial(count_with_bcftools, url, 0)
            readers["bcftools, stock TBI, 8 threads"] = partial(count_with_bcftools, url, 8)
            readers["bcftools, CSI"] = partial(count_with_bcftools, f"{url}##idx##{cluster.site_url}fine.csi", 0)
        measurements: dict[str, list[tuple[float, ...]]] = {name: [] for name in readers}
        for variant in variants:
            carrier_counts = {}
            for name, count_carriers in readers.items():
                cluster.reset_site_counters()
                start_cpu_s, start_time = measure_cpu_s(cluster), time.monotonic()
                carrier_counts[name] = count_carriers(variant)
                duration_s, counters = time.monotonic() - start_time, cluster.reset_site_counters()
                measurements[name].append(
                    (duration_s, measure_cpu_s(cluster) - start_cpu_s, counters["read_count"], counters["byte_count"])
                )
            assert len(set(carrier_counts.values())) == 1, (variant, carrier_counts)
    print(f"{'reader':32}{'mean s':>9}{'max s':>9}{'CPU s':>9}{'reads':>9}{'bytes':>14}")
    for name, rows in measurements.items():
        duration_s, cpu_s, read_count, byte_count = map(statistics.mean, zip(*rows, strict=True))
        print(f"{name:32}{duration_s:9.3f}{max(rows)[0]:9.3f}{cpu_s:9.3f}{read_count:9.1f}{byte_count:14,.0f}")


if __name__ == "__main__":
    main()
