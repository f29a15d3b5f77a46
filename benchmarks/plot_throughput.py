"""Plots throughput against machines from a CSV file with the columns `scenario`, `machine_count` and `rate`."""

import argparse
import csv
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    points: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for row in csv.DictReader(arguments.input_path.read_text().splitlines()):
        points[row["scenario"]].append((int(row["machine_count"]), int(row["rate"])))
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for scenario, scenario_points in points.items():
        axes.plot(*zip(*scenario_points, strict=True), marker="o", label=scenario)
    axes.set(xlabel="Coordinator machines of 4 cores", ylabel="Queries/s", xlim=(0, None), ylim=(0, None))
    axes.legend(frameon=False)
    figure.savefig(arguments.output_path, dpi=110)


if __name__ == "__main__":
    main()
