"""Measures `fedvar summarize --manifest`, its peers, and the cost of queries on a lab's dataset.

    fedvar synth --profile hospitals --directory FEDERATION
    python3 benchmarks/hospitals.py FEDERATION [MEASUREMENT ...]

It needs bcftools, bgzip, tabix and GNU time, and `peers` needs the Python package duckdb.
"""

import argparse
import contextlib
import dataclasses
import pathlib
import random
import re
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, find_free_address, run_process, start_cluster

GENOME_GVCFS, GENOME_VCFS, EXOME_VCFS, EXOME_GVCFS = "site01", "site03", "site05", "site07"
# It neither splits nor normalizes alleles, and keeps no denominators.
DUCKDB_PROGRAM = """
import duckdb
duckdb.execute("SET threads = 1")
columns = dict.fromkeys("contig pos id ref alt qual filter info format sample".split(), "VARCHAR") | {"pos": "INTEGER"}
duckdb.execute('''COPY (SELECT contig, pos, ref, alt, list(file_index::INTEGER) AS carriers
    FROM read_csv(?, delim = '\t', comment = '#', header = false, auto_detect = false, quote = '', columns = ?)
    WHERE contains(split_part(sample, ':', 1), '1') GROUP BY ALL ORDER BY contig, pos) TO 'carriers.parquet' ''',
    [open("files.tsv").read().split(), columns])
"""
# It repeats a patient's records 240 times, which gives a genome's 5 million.
ENLARGE_SCRIPT = r"""bgzip -dc {source} | awk -F '\t' '
    function flush() {{
        for (copy = 0; copy < 240; copy++)
            for (i = 0; i < count; i++) printf "%s\t%d%s\n", contig, positions[i] + 2000000 * copy, rests[i]
        count = 0
    }}
    /^##contig/ {{ next }} /^#/ {{ print; next }} $1 != contig {{ flush(); contig = $1 }}
    {{ positions[count] = $2; rests[count++] = substr($0, length($1 $2) + 2) }} END {{ flush() }}
' | bgzip > {target} && tabix {target}"""


@dataclasses.dataclass
class Usage:
    wall_s: float
    cpu_s: float
    memory_mib: float
    record_count: int

    def __str__(self) -> str:
        rate = f", {self.record_count / self.cpu_s / 1e6:.2f} million records/s a core" if self.record_count else ""
        return f"{self.wall_s:.2f} s, {self.cpu_s:.1f} CPU s, {self.memory_mib:.0f} MiB{rate}"


@dataclasses.dataclass
class Workspace:
    executable: str
    federation: pathlib.Path
    directory: pathlib.Path

    def list_files(self, site: str) -> list[str]:
        """Links the files of site into the directory, and returns their paths in it."""
        source, target = self.federation / "sites" / site, self.directory / site
        if not target.exists():
            subprocess.run(["cp", "-al", source, target], check=True)
        return [f"{site}/{row.split()[0]}" for row in (source / "files.tsv").read_text().splitlines()[1:]]

    def run_timed(self, command: Sequence[str]) -> Usage:
        script = f"ulimit -n 1024; exec /usr/bin/time -f '%e %U %S %M' {shlex.join(command)}"
        process = subprocess.run(script, shell=True, cwd=self.directory, capture_output=True, text=True)
        assert process.returncode == 0, process.stderr
        wall_s, user_s, system_s, memory_kib = map(float, process.stderr.split()[-4:])
        records = re.search(r"([\d,]+) records", process.stdout)
        return Usage(wall_s, user_s + system_s, memory_kib / 1024, int(records[1].replace(",", "")) if records else 0)

    def summarize_files(
        self, rows: Sequence[str], thread_count: int, is_update: bool = False, has_reference: bool = True
    ) -> Usage:
        if not is_update:
            shutil.rmtree(self.directory / "summary", ignore_errors=True)
        (self.directory / "files.tsv").write_text("\n".join(rows) + "\n")
        command = [
            self.executable,
            "summarize",
            "--manifest=files.tsv",
            "--output=summary",
            f"--threads={thread_count}",
        ]
        return self.run_timed(command + [f"--reference={self.federation}/reference.fa"] * has_reference)

    @contextlib.contextmanager
    def serve_summary(self) -> Iterator[LocalCluster]:
        """Registers the summary, which is of EXOME_VCFS, as the dataset "lab"."""
        with start_cluster(self.executable, self.directory, [], []) as cluster:
            cluster.call_api("PUT", "/v1/assemblies/test", {"reference_url": f"file://{self.federation}/reference.fa"})
            cluster.register_dataset("lab", {"summary_path": "summary", "targets_path": f"{EXOME_VCFS}/kit2.bed"})
            yield cluster

    def sample_variants(self, count: int) -> list[str]:
        """Returns variants of the first patient of EXOME_VCFS."""
        command = ["bcftools", "query", "-f", "%CHROM:%POS:%REF:%FIRST_ALT\n", self.list_files(EXOME_VCFS)[0]]
        return random.sample(subprocess.check_output(command, cwd=self.directory, text=True).split(), count)


def measure_speed(workspace: Workspace) -> None:
    for site, file_count in [(GENOME_VCFS, 2000), (GENOME_GVCFS, 250), (EXOME_VCFS, 20_000), (EXOME_GVCFS, 2000)]:
        paths = workspace.list_files(site)[:file_count]
        serial, parallel = (workspace.summarize_files(paths, thread_count) for thread_count in [1, 16])
        sizes = [(workspace.directory / path).stat().st_size for path in ["summary/00000001.fvs", *paths]]
        efficiency, size_ratio = serial.wall_s / parallel.wall_s / 16, sizes[0] / sum(sizes[1:])
        print(f"{file_count} of {site}: {serial}; {efficiency:.2f} of linear on 16 threads; size {size_ratio:.1%}")


def measure_peers(workspace: Workspace) -> None:
    print(f"500 genome VCFs: {workspace.summarize_files(workspace.list_files(GENOME_VCFS)[:500], 1)}")
    command = ["bcftools", "merge", "-l", "files.tsv", "-Ou", "-o", "/dev/null"]
    print(f"bcftools merge: {workspace.run_timed(command)}")
    print(f"DuckDB: {workspace.run_timed([sys.executable, '-c', DUCKDB_PROGRAM])}")


def measure_limits(workspace: Workspace) -> None:
    paths, rows = workspace.list_files(EXOME_VCFS), ["path\tperson"]
    for copy_index in range(5):
        (workspace.directory / f"copy{copy_index}").symlink_to(".")
        rows += [f"copy{copy_index}/{path}\t{copy_index}-{index}" for index, path in enumerate(paths)]
    print(f"{len(rows) - 1} files on 8 threads: {workspace.summarize_files(rows, 8)}")

    def enlarge_file(source: str) -> str:
        target = pathlib.Path(source).name
        subprocess.run(
            ENLARGE_SCRIPT.format(source=source, target=target), shell=True, cwd=workspace.directory, check=True
        )
        return target

    with ThreadPoolExecutor() as executor:
        paths = list(executor.map(enlarge_file, workspace.list_files(GENOME_VCFS)[:40]))
    print(f"40 genome-sized files, no reference: {workspace.summarize_files(paths, 8, has_reference=False)}")


def measure_updates(workspace: Workspace) -> None:
    paths = workspace.list_files(EXOME_VCFS)
    print(f"99% of {len(paths)} exomes on 8 threads: {workspace.summarize_files(paths[: len(paths) * 99 // 100], 8)}")
    print(f"adding 1%: {workspace.summarize_files(paths, 8, is_update=True)}")
    for percent in range(50, 101):
        workspace.summarize_files(paths[: len(paths) * percent // 100], 8, is_update=percent > 50)
    variants = workspace.sample_variants(300)
    with workspace.serve_summary() as cluster:
        for title, samples_path in [("after 50 updates", None), ("under a mask", f"{EXOME_VCFS}/samples.tsv")]:
            cluster.register_dataset("lab", {"summary_path": "summary", "samples_path": samples_path})
            # The first round loads the page index at each worker.
            for _ in range(2):
                for variant in variants:
                    cluster.count_carriers("lab", variant=variant)
                counters = cluster.reset_site_counters()
            read_count, size = counters["read_count"] / len(variants), counters["byte_count"] / len(variants)
            print(f"a variant {title}: {read_count:.2f} reads, {size / 1000:.1f} kB")


def measure_isolation(workspace: Workspace) -> None:
    """Times queries of one site, while 8 clients query 4,000 files without a summary at another."""
    paths, variants, address = (
        workspace.list_files(EXOME_VCFS)[:4000],
        workspace.sample_variants(300),
        find_free_address(),
    )
    workspace.summarize_files(paths, 8)
    site_command = [workspace.executable, "site", f"--directory={workspace.directory}", f"--listen={address}"]
    with (
        run_process([*site_command, "--latency-median-ms=30", "--latency-p99-ms=150"]),
        workspace.serve_summary() as cluster,
    ):
        site = {"url": f"http://{address}/", "max_concurrent_reads": 300, "cache_ttl_s": 0}
        cluster.call_api("PUT", "/v1/sites/other", site)
        body = {"site": "other", "manifest_path": "files.tsv", "targets_path": f"{EXOME_VCFS}/kit2.bed"}
        cluster.register_dataset("files", body)

        def describe_latency() -> str:
            durations_ms = []
            for variant in variants * 3:
                start_time = time.monotonic()
                cluster.count_carriers("lab", variant=variant)
                durations_ms.append(1000 * (time.monotonic() - start_time))
                time.sleep(0.005)
            percentiles = statistics.quantiles(durations_ms, n=100)
            return f"p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms"

        def query_files() -> None:
            while not is_finished.is_set():
                cluster.count_carriers("files", variant=random.choice(variants))

        is_finished = threading.Event()
        print(f"a site alone: {describe_latency()}")
        with ThreadPoolExecutor(8) as executor, contextlib.ExitStack() as stack:
            stack.callback(is_finished.set)
            futures = [executor.submit(query_files) for _ in range(8)]
            print(f"beside 4,000 files without a summary: {describe_latency()}")
        for future in futures:
            future.result()


MEASUREMENTS = {
    "speed": measure_speed,
    "peers": measure_peers,
    "limits": measure_limits,
    "updates": measure_updates,
    "isolation": measure_isolation,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("federation", type=pathlib.Path)
    parser.add_argument("measurements", nargs="*", help=f"any of {', '.join(MEASUREMENTS)} (default: all)")
    parser.add_argument("--executable", default="fedvar")
    arguments = parser.parse_intermixed_args()
    executable = pathlib.Path(shutil.which(arguments.executable) or arguments.executable).resolve()
    federation = arguments.federation.resolve()
    for name in arguments.measurements or MEASUREMENTS:
        with tempfile.TemporaryDirectory(dir=federation) as directory:
            MEASUREMENTS[name](Workspace(str(executable), federation, pathlib.Path(directory)))


if __name__ == "__main__":
    main()
