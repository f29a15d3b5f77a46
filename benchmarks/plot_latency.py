"""Plots the worst class's p99 against load from a CSV file with the columns `system`, `rate` and `p99_ms`."""

import argparse
import csv
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import StrMethodFormatter


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--label", default="p99 of the worst class (ms)")
    arguments = parser.parse_args()
    points: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for row in csv.DictReader(arguments.input_path.read_text().splitlines()):
        points[row["system"]].append((int(row["rate"]), int(row["p99_ms"])))
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for system, system_points in points.items():
        axes.loglog(*zip(*system_points, strict=True), marker="o", label=system)
    axes.axhline(1000, color="gray", linestyle=":")
    axes.set(xlabel="Interactive queries/s", ylabel=arguments.label, ylim=(100, 10_000))
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.legend(loc="upper center", frameon=False)
    figure.savefig(arguments.output_path, dpi=110)


if __name__ == "__main__":
    main()
