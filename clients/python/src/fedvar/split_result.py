"""The answer for a list that took several queries."""

from __future__ import annotations

import importlib
import io
import json
from collections.abc import Iterable, Sequence
from typing import IO, Any, TypeVar

from fedvar.results import Result

Value = TypeVar("Value")


class SplitResult(Result):
    """`id` has the IDs of the queries in `parts`, separated by commas."""

    def __init__(self, parts: Sequence[Result]) -> None:
        super().__init__(join_documents([part.document for part in parts]), parts[0]._transport)
        self.parts = parts

    def _write_export(self, format: str, file: IO[bytes]) -> None:
        if format == "json":
            file.write(json.dumps(self.document).encode())
        elif format == "parquet":
            join_parquet_files([part._download_export(format) for part in self.parts], file)
        else:
            file.writelines(join_text_files([part._download_export(format) for part in self.parts], format))


def list_distinct(lists: Iterable[Iterable[Value]]) -> list[Value]:
    return list({repr(value): value for values in lists for value in values}.values())


def join_documents(documents: Sequence[dict[str, Any]]) -> dict[str, Any]:
    """A site that is incomplete for one part of a list is incomplete for the list."""
    results = [document["result"] for document in documents]
    names = {name for part in results for name in part if name.endswith(("_datasets", "_reasons"))}
    result: dict[str, Any] = {name: list_distinct(part.get(name, []) for part in results) for name in names}
    uncovered = set.intersection(*(set(part["uncovered_datasets"]) for part in results))
    partly_covered = {*result.get("partly_covered_datasets", []), *result["uncovered_datasets"]} - uncovered
    result.update(uncovered_datasets=sorted(uncovered), partly_covered_datasets=sorted(partly_covered))
    result["sample_count"] = max(part["sample_count"] for part in results)
    result["variants"] = [entry for part in results for entry in part["variants"]]
    if any(part["exists"] for part in results):
        result.update(exists=True, verdict="present", verdict_reasons=[])
    elif result.get("verdict_reasons"):
        result.update(exists=None, verdict="inconclusive")
    else:
        result.update(exists=False, verdict="absent")
    sites = [site for document in documents for site in document["sites"]]
    sites.sort(key=lambda site: (site["id"], site["state"] == "incomplete", bool(site["exists"])))
    incomplete_sites = list_distinct(document["incomplete_sites"] for document in documents)
    variants = [variant for document in documents for variant in document["query"]["variants"]]
    return documents[0] | {
        "id": ",".join(document["id"] for document in documents),
        "state": "partial" if incomplete_sites else "complete",
        "query": documents[0]["query"] | {"variants": variants},
        "result": result,
        "sites": list({site["id"]: site for site in sites}.values()),
        "incomplete_sites": incomplete_sites,
        "duration_ms": sum(document.get("duration_ms", 0) for document in documents),
    }


def join_text_files(files: Iterable[io.BytesIO], format: str) -> list[bytes]:
    """Returns the lines of one TSV or VCF file, with the distinct metadata lines of all."""
    prefix = b"##" if format == "vcf" else b"# "
    metadata: dict[bytes, None] = {}
    rows: list[bytes] = []
    for file in files:
        while (titles := file.readline()).startswith(prefix):
            metadata[titles] = None
        rows += file
    if any(line.endswith((b"state: partial\n", b"state=partial\n")) for line in metadata):
        metadata = {line: None for line in metadata if not line.endswith((b"state: complete\n", b"state=complete\n"))}
    if format == "vcf":
        rows.sort(key=lambda row: (row.split(b"\t", 1)[0], int(row.split(b"\t", 2)[1])))
    return [*metadata, titles, *rows]


def join_parquet_files(files: Iterable[io.BytesIO], output: IO[bytes]) -> None:
    """Each metadata key gets the distinct values of all files."""
    parquet = importlib.import_module("pyarrow.parquet")
    parts = [parquet.ParquetFile(file) for file in files]
    values: dict[bytes, list[bytes]] = {}
    for key, value in list_distinct(part.metadata.metadata.items() for part in parts):
        values.setdefault(key, []).append(value)
    with parquet.ParquetWriter(output, parts[0].schema_arrow.remove_metadata(), store_schema=False) as writer:
        for part in parts:
            writer.write_table(part.read())
        writer.add_key_value_metadata({key: b", ".join(texts) for key, texts in values.items()})
