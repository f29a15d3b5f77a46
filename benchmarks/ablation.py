"""Runs `fedvar bench` with the defaults and with each `--tuning` switch alone, on the same seeds.

    python3 benchmarks/ablation.py --federation peak --repeat 3 peak scans
    python3 benchmarks/ablation.py --federation peak --arguments='--scenario hot' --switch worker.caches_windows=false

Each run prints one line. Latencies are in ms, and `inf` means that too many queries were busy, partial or failed.
`cpu` is in seconds and `MiB` is the largest process, both for workers/coordinators. `steal` is the CPU seconds that
the host withheld. Counts of 0 are omitted, except that of wrong answers.
"""

import argparse
import json
import math
import os
import shlex
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]
# The site that `slow-site` delays.
SLOW_SITE_ID = "site03"
STEAL_FIELD_INDEX = 8


@dataclass(frozen=True)
class Experiment:
    bench_arguments: str
    # Each entry is one `SECTION.NAME=VALUE`, or several that are separated by commas.
    switches: list[str]


PLACEMENTS = ["query.placement=site", "storage.readers_per_site=1", "storage.readers_per_site=4"]
HEDGING_POLICIES = ["storage.hedging=off", "storage.hedging=fixed"]
EXPERIMENTS = {
    "peak": Experiment(
        "--scenario peak --duration-s 20 --drain-timeout-s 20",
        [
            *HEDGING_POLICIES,
            *PLACEMENTS,
            "storage.priority=false",
            "storage.bulk_window=false",
            "worker.reserves_decode_threads=false",
            "worker.shares_scans=false",
            "worker.reserves_network_threads=false",
            "worker.scan_niceness=10",
        ],
    ),
    "interactive": Experiment(
        "--scenario interactive --rate 1500 --duration-s 12 --drain-timeout-s 12",
        [
            *PLACEMENTS,
            "worker.caches_windows=false",
            "worker.merges_ranges=false",
            "worker.interpolates_range_end=false",
        ],
    ),
    "scans": Experiment(
        "--scenario scans --drain-timeout-s 20",
        [*PLACEMENTS, "worker.merges_ranges=false", "worker.shares_scans=false"],
    ),
    "two-waves": Experiment(
        "--scenario peak --duration-s 31 --drain-timeout-s 35",
        ["worker.caches_shard_totals=false", "worker.caches_shard_rows=false"],
    ),
    "stalls": Experiment(
        "--scenario interactive --rate 400 --duration-s 10 --drain-timeout-s 12",
        ["query.hedge_tasks=false", "storage.hedging=off,query.hedge_tasks=false"],
    ),
    "uneven": Experiment(
        "--scenario uneven --scan-count 0 --duration-s 12 --drain-timeout-s 12", ["storage.hedging=fixed"]
    ),
    "slow-site": Experiment(
        "--scenario slow-site --scan-count 0 --duration-s 15 --drain-timeout-s 12", ["storage.hedging=fixed"]
    ),
    "worker-paused": Experiment(
        "--scenario worker-paused --scan-count 0 --duration-s 8 --drain-timeout-s 12", ["query.hedge_tasks=false"]
    ),
}


def read_steal_time_s() -> float:
    return int(Path("/proc/stat").read_text().split()[STEAL_FIELD_INDEX]) / os.sysconf("SC_CLK_TCK")


def find_worst_latency_ms(report: Report, groups: list[str], field: str) -> float | None:
    """Returns the largest `field` of the classes in `groups`. A report encodes infinity as `null`."""
    values = [entry[field] for entry in report["classes"] if entry["group"] in groups]
    return max((math.inf if value is None else value for value in values), default=None)


def format_figures(report: Report) -> Iterator[str]:
    for name, groups, field in [
        ("p99", ["variant", "region"], "p99_ms"),
        ("p50", ["interactive"], "p50_ms"),
        ("scan", ["scan"], "max_ms"),
    ]:
        if (latency_ms := find_worst_latency_ms(report, groups, field)) is not None:
            yield f"{name}={latency_ms:.0f}"
    sites, answers = report["sites"].values(), report["answers"]
    yield f"reads={sum(site['read_count'] for site in sites) / 1e3:.1f}k"
    yield f"GB={sum(site['byte_count'] for site in sites) / 1e9:.2f}"
    if report["scenario"]["name"] == "slow-site":
        reads = report["reads"][SLOW_SITE_ID]
        yield f"slow_site_hedges={reads['hedge_count']:.0f}/{reads['request_count']:.0f}"
    # The roles of a peer are its server and its readers.
    roles = [usage for role, usage in sorted(report["roles"].items(), reverse=True) if role not in ("site", "driver")]
    yield "cpu=" + "/".join(f"{usage['cpu_time_s']:.0f}" for usage in roles)
    yield "MiB=" + "/".join(str(usage["max_memory_mib"]) for usage in roles)
    counts = {name: answers[f"{name}_count"] for name in ("partial", "busy", "failed", "lost_id")}
    counts["over_cap"] = sum(site["over_cap_count"] for site in sites)
    if any(counts.values()):
        yield f"complete={answers['complete_count']}"
        yield from (f"{name}={count}" for name, count in counts.items() if count > 0)
    yield f"wrong={answers['wrong_count']}"


def run_benchmark(command: list[str]) -> bool:
    """Prints the figures of `command`, and returns whether it succeeded."""
    start_steal_time_s = read_steal_time_s()
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    for line in process.stdout.splitlines():
        print(*format_figures(json.loads(line)), end=" ")
    print(f"steal={read_steal_time_s() - start_steal_time_s:.0f}", flush=True)
    if process.returncode != 0:
        print(f"exit code {process.returncode}: {process.stderr.strip()[-300:]}", file=sys.stderr, flush=True)
    return process.returncode == 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("experiments", nargs="*", metavar="EXPERIMENT", help=f"one of {', '.join(EXPERIMENTS)}")
    parser.add_argument("--executable", default="fedvar")
    parser.add_argument("--federation", required=True, help="directory of `fedvar synth`")
    parser.add_argument("--arguments", help="arguments of `fedvar bench` that define a custom experiment")
    parser.add_argument("--switch", action="append", default=[], help="replaces the experiments' switches; repeatable")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="first seed (default: a new one)")
    parser.add_argument("--repeat", type=int, default=1, help="number of consecutive seeds")
    parser.add_argument("--time-limit-s", type=float, default=math.inf, help="no run starts after this time")
    arguments = parser.parse_args()
    if unknown_names := [name for name in arguments.experiments if name not in EXPERIMENTS]:
        parser.error(f"unknown EXPERIMENT {unknown_names[0]!r}; expected one of {', '.join(EXPERIMENTS)}")
    if not arguments.experiments and arguments.arguments is None:
        parser.error("EXPERIMENT or --arguments is required")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    deadline = time.monotonic() + arguments.time_limit_s
    experiments = [EXPERIMENTS[name] for name in arguments.experiments]
    if arguments.arguments is not None:
        experiments.append(Experiment(arguments.arguments, []))
    command = [arguments.executable, "bench", "--federation", arguments.federation, "--format", "json"]
    has_passed = True
    for seed in range(arguments.seed, arguments.seed + arguments.repeat):
        for experiment in experiments:
            switches = ["", *(arguments.switch or experiment.switches)]
            # Odd seeds run in reverse order, so that a drift of the host's speed favours no switch.
            for switch_index, switch in enumerate(switches[::-1] if seed % 2 else switches):
                if time.monotonic() > deadline:
                    return int(not has_passed)
                if switch_index == 0:
                    print(f"# --seed {seed} {experiment.bench_arguments}")
                print(switch or "default", end=" ", flush=True)
                options = [f"--seed={seed}", *(f"--tuning={setting}" for setting in switch.split(",") if setting)]
                has_passed &= run_benchmark([*command, *options, *shlex.split(experiment.bench_arguments)])
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
