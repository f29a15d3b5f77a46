"""Times a cached variant count and the export of a contig through each interface of a running cluster.

FEDVAR_URL and FEDVAR_TOKEN name the cluster. It needs the fedvar package with pandas and Polars, and Playwright.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import fedvar
import urllib3
from playwright.sync_api import sync_playwright

REPEAT_COUNT = 100
EXPORT_REPEAT_COUNT = 3
# Returns the milliseconds from the submission of the form to the verdict in the document.
SEARCH_SCRIPT = """() => new Promise((resolve) => {
    const start = performance.now();
    new MutationObserver(() => document.querySelector("#verdict.present") && resolve(performance.now() - start))
        .observe(document.querySelector("main"), { childList: true, subtree: true });
    document.querySelector("#search").requestSubmit();
})"""


def measure_seconds(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return time.perf_counter() - start


def print_latency(name: str, durations_s: list[float]) -> None:
    print(f"{name:24} median {1000 * statistics.median(durations_s):6.1f} ms  max {1000 * max(durations_s):6.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="fedvar")
    parser.add_argument("--assembly", default="synthetic")
    parser.add_argument("--contig", default="chr1")
    arguments = parser.parse_args()
    url, token, assembly = os.environ["FEDVAR_URL"].split(",")[0], os.environ["FEDVAR_TOKEN"], arguments.assembly
    client = fedvar.Client(url, token)
    records = client.records(arguments.contig, assembly=assembly)
    row = next(row for row in records if len(row["ref"] + row["alt"]) == 2)
    variant = "{contig}:{position}:{ref}:{alt}".format(**row)

    def send_request(method: str, path: str, body: object = None) -> None:
        response = urllib3.request(method, url + path, json=body, headers={"Authorization": f"Bearer {token}"})
        if response.status != 200:
            raise RuntimeError(f"{path} returned status {response.status}")

    def run_command(*command: str) -> None:
        subprocess.run([arguments.binary, "query", *command, "--assembly", assembly], check=True, capture_output=True)

    beacon_path = f"/beacon/v2/g_variants?assemblyId={assembly}&genomicAlleleShortForm={variant}"
    queries: dict[str, Callable[[], object]] = {
        "HTTP": partial(
            send_request, "POST", "/v1/queries", {"kind": "count", "assembly": assembly, "variant": variant}
        ),
        "Beacon": partial(send_request, "GET", beacon_path + "&requestedGranularity=count"),
        "Beacon, records": partial(send_request, "GET", beacon_path + "&requestedGranularity=record"),
        "Python": partial(client.count, variant, assembly=assembly),
        "CLI": partial(run_command, "count", variant),
    }
    for name, action in queries.items():
        action()
        print_latency(name, [measure_seconds(action) for _ in range(REPEAT_COUNT)])
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(f"{url}/#token={token}")
        page.get_by_label("Assembly").select_option(assembly)
        page.fill("#target", variant)
        print_latency("page", [page.evaluate(SEARCH_SCRIPT) / 1000 for _ in range(REPEAT_COUNT)])

    with tempfile.TemporaryDirectory() as directory:
        exports: dict[str, Callable[[], object]] = {
            "Python, iteration": partial(list, records),
            "Python, pandas": records.to_pandas,
            "Python, Polars": records.to_polars,
        }
        for extension in ("tsv", "vcf", "parquet", "json"):
            path = Path(directory, f"rows.{extension}")
            exports[f"Python, {extension}"] = partial(records.save, path)
            exports[f"CLI, {extension}"] = partial(run_command, "--id", records.id, "-o", str(path))
        for name, action in exports.items():
            rates = sorted(len(records) / measure_seconds(action) for _ in range(EXPORT_REPEAT_COUNT))
            print(f"{name:24} {len(records)} rows, rows/s:", *(f"{rate:,.0f}" for rate in rates))


if __name__ == "__main__":
    main()
