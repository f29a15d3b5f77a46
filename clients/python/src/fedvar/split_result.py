"""The answer for a list that took several queries. The command line's `join.rs` has the same rules."""

from __future__ import annotations

import importlib.util
import json
import re
from collections.abc import Iterable, Sequence
from typing import IO, Any, TypeVar

from fedvar.results import Result
from fedvar.split_export import ENTRY_LABEL, ExportPart, join_parquet_files, join_text_files

Value = TypeVar("Value")
Fields = dict[str, Any]


class SplitResult(Result):
    """`id` has the IDs of the queries in `parts`, separated by commas.

    An entry's error names its row in `row_numbers`, or else its index in the whole list.
    """

    def __init__(self, parts: Sequence[Result], row_numbers: Sequence[int]) -> None:
        questions = [(part.query["kind"], part.scope, "variants" in part.query) for part in parts]
        is_divisible = "variants" in parts[0].query and "combine" not in parts[0].query
        if len(parts) > 1 and not (is_divisible and all(question == questions[0] for question in questions)):
            raise ValueError("the queries of query_id are not parts of one list")
        self.parts = parts
        self._labels: list[dict[str, str]] = []
        offset = 0
        for part in parts:
            self._labels.append(relabel_errors(part["variants"], offset, row_numbers))
            offset += len(part["variants"])
        documents = [part.document for part in parts]
        super().__init__(join_documents(documents) if len(parts) > 1 else documents[0], parts[0]._transport)

    def _write_export(self, format: str, file: IO[bytes]) -> None:
        if format == "json":
            file.write(json.dumps(self.document).encode())
            return
        if format == "parquet" and len(self.parts) == 1 and not importlib.util.find_spec("pyarrow"):
            return super()._write_export(format, file)
        exports = list(map(ExportPart, (part._download_export(format) for part in self.parts), self._labels))
        if format == "parquet":
            join_parquet_files(exports, self.document, file)
        else:
            file.writelines(line.encode() for line in join_text_files(exports, self.document, format))


def relabel_errors(entries: Iterable[Fields], offset: int, row_numbers: Sequence[int]) -> dict[str, str]:
    """Changes the messages in place, and returns the new label for each old one."""
    labels = {}
    for index, entry in enumerate(entries):
        if error := entry.get("error"):
            row_number = row_numbers[offset + index] if row_numbers else 0
            label = labels[f"variants[{index}]"] = f"row {row_number}," if row_number else f"variants[{offset + index}]"
            error["message"] = re.sub(f"^{ENTRY_LABEL}", label, error["message"])
    return labels


def list_distinct(lists: Iterable[Iterable[Value]]) -> list[Value]:
    return list({repr(value): value for values in lists for value in values}.values())


def group_by_id(lists: Iterable[Iterable[Fields]]) -> list[list[Fields]]:
    groups: dict[str, list[Fields]] = {}
    for values in lists:
        for value in values:
            groups.setdefault(value["id"], []).append(value)
    return list(groups.values())


def list_datasets(sites: Iterable[Fields]) -> list[str]:
    return [dataset for site in sites for dataset in site["datasets"]]


def join_documents(documents: Sequence[Fields]) -> Fields:
    covered = [set(list_datasets(part["sites"])) - set(part["result"]["uncovered_datasets"]) for part in documents]
    partly_covered = set.union(*covered) - set.intersection(*covered)
    # Only the part that did not skip a site has the cause of its failure.
    ordered_parts = sorted(documents, key=lambda part: len(part["query"].get("skipped_sites", [])))
    sites = [join_sites(group, partly_covered) for group in group_by_id(part["sites"] for part in ordered_parts)]
    result, datasets = join_results([part["result"] for part in documents]), list_datasets(sites)
    result["sample_count"] = sum(site["sample_count"] for site in sites if site["state"] == "complete")
    for name, ids in {
        "uncovered_datasets": set(datasets).difference(*covered),
        "partly_covered_datasets": partly_covered.union(result.get("partly_covered_datasets", [])),
        "uncounted_datasets": set(result["uncounted_datasets"]),
    }.items():
        if ids or name in result:
            result[name] = [dataset for dataset in datasets if dataset in ids]
    incomplete_sites = list_distinct(document["incomplete_sites"] for document in documents)
    query = documents[0]["query"] | {"variants": [text for part in documents for text in part["query"]["variants"]]}
    query.pop("skipped_sites", None)
    return documents[0] | {
        "id": ",".join(document["id"] for document in documents),
        "state": "partial" if incomplete_sites else "complete",
        "query": query,
        "result": result,
        "sites": sites,
        "incomplete_sites": incomplete_sites,
        "has_read_site": any(document.get("has_read_site") for document in documents),
        "duration_ms": sum(document.get("duration_ms", 0) for document in documents),
    }


def join_sites(parts: Sequence[Fields], partly_covered: set[str]) -> Fields:
    site = dict(max(parts, key=lambda part: (part["state"] == "incomplete", part.get("data_age_s", 0))))
    site["datasets"] = list_distinct(part["datasets"] for part in parts)
    dataset_counts: dict[str, int] = {}
    for part in parts:
        counts = [part["sample_count"]] if len(part["datasets"]) == 1 else part.get("dataset_sample_counts", [])
        for dataset, count in zip(part["datasets"], counts, strict=False):
            dataset_counts[dataset] = max(count, dataset_counts.get(dataset, 0))
    # A coordinator of version 0.2 gives only the count of the site.
    site["sample_count"] = max(sum(dataset_counts.values()), *(part["sample_count"] for part in parts))
    if len(dataset_counts) == len(site["datasets"]) > 1:
        site["dataset_sample_counts"] = [dataset_counts[dataset] for dataset in site["datasets"]]
    if site["state"] == "complete":
        verdicts = {part["exists"] for part in parts}
        is_absent = verdicts == {False} and partly_covered.isdisjoint(site["datasets"])
        site["exists"] = True in verdicts or (False if is_absent else None)
    return site


def join_results(parts: Sequence[Fields]) -> Fields:
    names = {name for part in parts for name in part if name.endswith(("_datasets", "_reasons"))}
    result: Fields = {name: list_distinct(part.get(name, []) for part in parts) for name in sorted(names)}
    result["variants"] = [entry for part in parts for entry in part["variants"]]
    if any(part["exists"] for part in parts):
        result.pop("verdict_reasons", None)
        result.update(exists=True, verdict="present")
    elif result.get("verdict_reasons"):
        result.update(exists=None, verdict="inconclusive")
    else:
        result.update(exists=False, verdict="absent")
    if "datasets" in parts[0]:
        result["datasets"] = join_datasets([part.get("datasets", []) for part in parts])
    if "records" in parts[0]:
        rows = sorted(list_distinct(entry.get("records", []) for entry in result["variants"]), key=compute_row_order)
        result.update(records=rows, variant_count=len(rows), next_cursor=None)
    return result


def join_datasets(parts: Sequence[Sequence[Fields]]) -> list[Fields]:
    """A dataset without a hit has a verdict only if it has one in every part."""
    datasets = []
    for group in group_by_id(parts):
        exists, sample_count = (max(dataset[name] for dataset in group) for name in ("exists", "sample_count"))
        if exists or len(group) == len(parts):
            datasets.append(
                {"id": group[0]["id"], "site": group[0]["site"], "exists": exists, "sample_count": sample_count}
            )
    return sorted(datasets, key=lambda dataset: (dataset["site"], dataset["id"]))


def compute_row_order(row: Fields) -> tuple[Any, ...]:
    contig = row["contig"].upper().removeprefix("CHR")
    rank = (0, int(contig)) if contig.isdecimal() else ({"X": 1, "Y": 2, "M": 3, "MT": 3}.get(contig, 4), contig)
    return rank, row["position"], row["ref"], row["alt"], row["end"]
