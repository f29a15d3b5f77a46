"""Times small and large queries, and exports, through each interface of a running cluster with a generated federation.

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
from typing import Any

import fedvar
import urllib3
from lists import draw_variants
from playwright.sync_api import Page, sync_playwright

URL, TOKEN = os.environ["FEDVAR_URL"].split(",")[0], os.environ["FEDVAR_TOKEN"]
ASSEMBLY = "synthetic"
SMALL_REPEAT_COUNT, LARGE_REPEAT_COUNT = 30, 3
# Returns the milliseconds from the next submission, upload or click until a change leaves `selector` with `text`.
TIMER_SCRIPT = """([selector, text]) => { window.duration = new Promise((resolve) => {
    let start;
    for (const type of ["submit", "input", "click"]) addEventListener(type, () => start ??= performance.now(), true);
    const observer = new MutationObserver(() => {
        if (!start || !document.querySelector(selector)?.textContent.includes(text)) return;
        observer.disconnect();
        resolve(performance.now() - start);
    });
    observer.observe(document.body, { childList: true, characterData: true, subtree: true });
}) }"""


def measure_ms(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return 1000 * (time.perf_counter() - start)


def print_durations(name: str, repeat_count: int, measure: Callable[[], float]) -> None:
    """The first call fills the caches, and is not counted."""
    durations = [measure() for _ in range(1 + repeat_count)][1:]
    print(
        f"{name:44} {statistics.median(durations):8.1f} ms ({min(durations):.1f} to {max(durations):.1f})", flush=True
    )


def time_actions(title: str, repeat_count: int, actions: dict[str, Callable[[], object]]) -> None:
    for name, action in actions.items():
        print_durations(f"{title}: {name}", repeat_count, partial(measure_ms, action))


def time_page(page: Page, name: str, repeat_count: int, action: Callable[[], object], *condition: str) -> None:
    def measure_change() -> float:
        page.evaluate(TIMER_SCRIPT, condition)
        action()
        return float(page.evaluate("window.duration"))

    print_durations(f"{name}: page", repeat_count, measure_change)


def send_request(path: str, body: object = None) -> None:
    headers = {"Authorization": f"Bearer {TOKEN}"}
    response = urllib3.request("POST" if body else "GET", URL + path, json=body, headers=headers, timeout=90)
    if response.status != 200:
        raise RuntimeError(f"{path} returned status {response.status}")


def run_command(*arguments: str | Path) -> None:
    subprocess.run(["fedvar", "query", *arguments, "--assembly", ASSEMBLY], check=True, capture_output=True)


def time_count(title: str, repeat_count: int, options: str, **fields: Any) -> None:
    actions: dict[str, Callable[[], object]] = {
        "HTTP": partial(send_request, "/v1/queries?wait=60", {"kind": "count", "assembly": ASSEMBLY, **fields}),
        "Python": partial(fedvar.Client(URL, TOKEN).count, assembly=ASSEMBLY, **fields),
        "CLI": partial(run_command, "count", *options.split()),
    }
    time_actions(title, repeat_count, actions)


def time_small_queries(page: Page, variant: str) -> None:
    def time_search(title: str, target: str) -> None:
        page.fill("#target", target)
        time_page(page, title, SMALL_REPEAT_COUNT, partial(page.press, "#target", "Enter"), "#verdict", "among")

    path = f"/beacon/v2/g_variants?assemblyId={ASSEMBLY}&genomicAlleleShortForm={variant}&requestedGranularity="
    for granularity in ("count", "record"):
        time_actions(
            "variant", SMALL_REPEAT_COUNT, {f"Beacon {granularity}": partial(send_request, path + granularity)}
        )
    time_count("variant", SMALL_REPEAT_COUNT, variant, target=variant)
    time_search("variant", variant)
    options = "GENE4 --filter max_carrier_frequency=0.01 --group-by status"
    fields = {"target": "GENE4", "filter": {"max_carrier_frequency": 0.01}, "group_by": ["status"]}
    time_count("burden", SMALL_REPEAT_COUNT, options, **fields)
    page.get_by_text("Filters and groups").click()
    page.get_by_label("Carrier frequency at most").select_option("0.01")
    page.get_by_label("Group by status").check()
    time_search("burden", "GENE4")


def time_list(page: Page, variants: list[str], directory: Path) -> None:
    title, path = f"{len(variants)} variants", directory / "list.txt"
    path.write_text("\n".join(variants))
    time_count(title, LARGE_REPEAT_COUNT, f"--variants-file {path} -o {directory}/list.tsv", variants=variants)
    time_page(page, title, LARGE_REPEAT_COUNT, partial(page.set_input_files, "[type=file]", path), "#list", "")


def time_rows(page: Page, region: str, directory: Path) -> None:
    records = fedvar.Client(URL, TOKEN).records(region, assembly=ASSEMBLY)
    title = f"{len(records)} rows"
    exports: dict[str, Callable[[], object]] = {
        "Python iteration": partial(list, records),
        "pandas": records.to_pandas,
        "Polars": records.to_polars,
    }
    for extension in ("tsv", "vcf", "parquet", "json"):
        exports[f"HTTP {extension}"] = partial(send_request, f"/v1/queries/{records.id}/export?format={extension}")
        exports[f"CLI {extension}"] = partial(run_command, "--id", records.id, "-o", directory / f"rows.{extension}")
    time_actions(title, LARGE_REPEAT_COUNT, exports)
    page.fill("#target", region)
    search = partial(page.press, "#target", "Enter")
    time_page(page, f"{title}, search", LARGE_REPEAT_COUNT, search, "#records", f"100 of {len(records):,}")
    sort = page.locator("#records").get_by_role("button", name="Carriers").click
    time_page(page, f"{title}, sort", LARGE_REPEAT_COUNT, sort, "#records", "")
    patterns = iter(["A>G", "C>T", "12", "7"])
    change_filter = lambda: page.get_by_label("Filter rows").fill(next(patterns))  # noqa: E731
    time_page(page, f"{title}, filter", LARGE_REPEAT_COUNT, change_filter, "#records", "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("federation", type=Path, help="The output of `fedvar synth --profile hospitals`.")
    reference_path = parser.parse_args().federation / "reference.fa"
    row = fedvar.Client(URL, TOKEN).records("chr1:1-1000", assembly=ASSEMBLY).records[0]
    with sync_playwright() as playwright, tempfile.TemporaryDirectory() as directory:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))

        def open_page() -> Page:
            page = browser.new_page()
            page.goto(f"{URL}/#token={TOKEN}")
            page.wait_for_selector("#examples")
            return page

        time_small_queries(open_page(), "{contig}:{position}:{ref}:{alt}".format(**row))
        for variant_count in (1000, 100_000):
            time_list(open_page(), draw_variants(reference_path, variant_count), Path(directory))
        for region in ("chr1:0-1Mb", "chr1"):
            time_rows(open_page(), region, Path(directory))


if __name__ == "__main__":
    main()
