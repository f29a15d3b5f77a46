"""Joins the exports of the parts of a list."""

from __future__ import annotations

import importlib
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import IO, Any

# The start of the error message of an entry.
ENTRY_LABEL = r"variants\[\d+\]"


@dataclass
class ExportPart:
    file: IO[bytes]
    labels: dict[str, str]

    def relabel_error(self, text: str, prefix_pattern: str) -> str:
        """Replaces the first entry label that follows `prefix_pattern`."""
        pattern = f"({prefix_pattern})({ENTRY_LABEL})"
        return re.sub(pattern, lambda match: match[1] + self.labels.get(match[2], match[2]), text, count=1)

    def relabel_table(self, table: Any) -> Any:
        if not self.labels:
            return table
        messages = [text and self.relabel_error(text, "^") for text in table["error"].to_pylist()]
        return table.set_column(table.column_names.index("error"), "error", [messages])


def join_metadata(entries: Sequence[tuple[str, str]], document: dict[str, Any]) -> dict[str, str]:
    """Returns the metadata `entries` of all parts, with the values of the joined `document` where parts can differ."""
    result = document["result"]
    if "unconsulted_datasets" not in result:
        # Only a list of one part keeps `site_detail`.
        return dict(entries)

    def format_ids(*kinds: str) -> dict[str, str]:
        return {f"{kind}_datasets": " ".join(result.get(f"{kind}_datasets", [])) for kind in kinds}

    coverage = {
        "sample_count": str(result["sample_count"]),
        **format_ids("uncovered", "partly_covered", "uncounted"),
        "unconsulted_datasets": " ".join(dataset["id"] for dataset in result["unconsulted_datasets"]),
        "unconsulted_reasons": ", ".join(dict.fromkeys(text for key, text in entries if key == "unconsulted_reasons")),
        **format_ids("unverified", "lifted"),
    }
    metadata = {key: text for key, text in entries if key not in coverage} | coverage
    metadata.update(
        state=document["state"], query_id=document["id"], incomplete_sites=" ".join(document["incomplete_sites"])
    )
    return {key: text for key, text in metadata.items() if text}


def join_text_files(parts: Iterable[ExportPart], document: dict[str, Any], format: str) -> list[str]:
    """Returns the lines of one TSV or VCF file."""
    prefix, separator = ("##fedvar_", "=") if format == "vcf" else ("# ", ": ")
    metadata, errors, contigs, headers, rows = [], [], set(), [], []
    for part in parts:
        lines = map(bytes.decode, part.file)
        for line in lines:
            if line.startswith("##fedvar_error="):
                errors.append(part.relabel_error(line, ": "))
            elif line.startswith(prefix):
                key, _, text = line[len(prefix) : -1].partition(separator)
                metadata.append((key, text))
            elif line.startswith("##contig="):
                contigs.add(line)
            else:
                headers.append(line)
                if not line.startswith("##"):
                    break
        rows += [part.relabel_error(line, '\t"?') if "variants[" in line else line for line in lines]
    metadata_lines = [f"{prefix}{key}{separator}{text}\n" for key, text in join_metadata(metadata, document).items()]
    if format != "vcf":
        return [*metadata_lines, headers[0], *rows]
    version, *definitions = dict.fromkeys(headers)
    rows = sorted(dict.fromkeys(rows) if document["query"]["kind"] == "records" else rows, key=compute_vcf_order)
    return [version, *metadata_lines, *errors, *sorted(contigs, key=lambda line: line[:-2]), *definitions, *rows]


def compute_vcf_order(line: str) -> tuple[str, int, str, str]:
    contig, position, _, reference, alternate, _ = line.split("\t", 5)
    return contig, int(position), reference, alternate


def join_table_metadata(parts: Iterable[dict[bytes, bytes]], document: dict[str, Any]) -> dict[str, str]:
    entries = [(key.decode().removeprefix("fedvar."), text.decode()) for part in parts for key, text in part.items()]
    return {f"fedvar.{key}": text for key, text in join_metadata(entries, document).items()}


def join_parquet_files(parts: Sequence[ExportPart], document: dict[str, Any], output: IO[bytes]) -> None:
    parquet = importlib.import_module("pyarrow.parquet")
    files = [parquet.ParquetFile(part.file) for part in parts]
    with parquet.ParquetWriter(output, files[0].schema_arrow.remove_metadata(), store_schema=False) as writer:
        for part, file in zip(parts, files, strict=True):
            writer.write_table(part.relabel_table(file.read()))
        writer.add_key_value_metadata(join_table_metadata((file.metadata.metadata for file in files), document))


def join_arrow_files(parts: Sequence[ExportPart], document: dict[str, Any], output: IO[bytes]) -> None:
    ipc = importlib.import_module("pyarrow.ipc")
    files = [ipc.open_file(part.file) for part in parts]
    metadata = join_table_metadata((file.schema.metadata for file in files), document)
    with ipc.new_file(output, files[0].schema.with_metadata(metadata)) as writer:
        for part, file in zip(parts, files, strict=True):
            writer.write_table(part.relabel_table(file.read_all()))
