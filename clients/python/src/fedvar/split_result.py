"""The answer for a list that took several queries. `fedvar-lists` has the rules, and the entries are moved here."""

from __future__ import annotations

import importlib.util
import json
import re
from collections.abc import Iterable, Sequence
from typing import IO, Any

from fedvar import _native
from fedvar.results import Result
from fedvar.split_export import ENTRY_LABEL, ExportPart, join_arrow_files, join_parquet_files, join_text_files

Fields = dict[str, Any]


class SplitResult(Result):
    """`id` has the IDs of the queries in `parts`, separated by commas.

    An entry's error names its row in `row_numbers`, or else its index in the whole list.
    """

    def __init__(self, parts: Sequence[Result], row_numbers: Sequence[int]) -> None:
        self.parts = parts
        self._labels: list[dict[str, str]] = []
        offset = 0
        for part in parts:
            entries = part.document["result"].get("variants", [])
            self._labels.append(relabel_errors(entries, offset, row_numbers))
            offset += len(entries)
        documents = [part.document for part in parts]
        super().__init__(join_documents(documents) if len(parts) > 1 else documents[0], parts[0]._transport)

    def _write_export(self, format: str, file: IO[bytes]) -> None:
        if format == "json":
            file.write(json.dumps(self.document).encode())
            return
        if format in ("parquet", "arrow") and len(self.parts) == 1 and not importlib.util.find_spec("pyarrow"):
            return super()._write_export(format, file)
        exports = list(map(ExportPart, (part._download_export(format) for part in self.parts), self._labels))
        if format == "parquet":
            join_parquet_files(exports, self.document, file)
        elif format == "arrow":
            join_arrow_files(exports, self.document, file)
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


def remove_entries(document: Fields) -> Fields:
    def clear_lists(fields: Fields) -> Fields:
        return fields | {name: [] for name in ("variants", "records") if name in fields}

    return document | {name: clear_lists(document[name]) for name in ("query", "result")}


def join_documents(documents: Sequence[Fields]) -> Fields:
    whole: Fields = json.loads(_native.join_documents(json.dumps(list(map(remove_entries, documents)))))
    for name in ("query", "result"):
        whole[name]["variants"] = [entry for document in documents for entry in document[name]["variants"]]
    result = whole["result"]
    if "records" in result:
        rows = [row for entry in result["variants"] for row in entry.get("records", [])]
        keys = [(row["contig"], row["position"], row["ref"], row["alt"], row["end"]) for row in rows]
        rows = [rows[index] for index in _native.order_records(keys)]
        result.update(records=rows, variant_count=len(rows), next_cursor=None)
    return whole
