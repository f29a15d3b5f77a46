"""The answers of queries."""

from __future__ import annotations

import io
import os
import shutil
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypedDict
from urllib.parse import quote, urlencode

from fedvar.errors import UnknownAnswerError
from fedvar.transport import Transport

if TYPE_CHECKING:
    import pandas
    import polars
    import urllib3

PAGE_ROW_COUNT = 20_000


def build_query_path(query_id: str) -> str:
    return "/v1/queries/" + quote(query_id, safe="")


class Row(TypedDict):
    """One distinct variant, totalled over the complete sites."""

    contig: str
    position: int
    end: int
    ref: str
    alt: str
    carrier_count: int | None
    allele_count: int | None
    homozygous_count: int
    hemizygous_count: int
    filtered_carrier_count: int
    called_sample_count: int
    allele_number: int
    unlisted_sample_count: int
    site_count: int


@dataclass(frozen=True)
class Progress:
    """The state of a running query."""

    query_id: str
    finished_site_count: int
    site_count: int


class Answer:
    """The answer for one target. A count is `None` if it is unknown or the query's kind omits it.

    `bool()` is true for present and false for absent. It raises `UnknownAnswerError` otherwise.
    """

    def __init__(self, fields: dict[str, Any]) -> None:
        self._fields = fields
        self.exists: bool | None = fields.get("exists")
        self.carrier_count: int | None = fields.get("carrier_count")
        self.allele_count: int | None = fields.get("allele_count")
        self.homozygous_count: int | None = fields.get("homozygous_count")
        self.hemizygous_count: int | None = fields.get("hemizygous_count")
        self.filtered_carrier_count: int | None = fields.get("filtered_carrier_count")
        self.called_sample_count: int | None = fields.get("called_sample_count")
        self.allele_number: int | None = fields.get("allele_number")
        self.unlisted_sample_count: int | None = fields.get("unlisted_sample_count")
        self.overlapping_variant_count: int | None = fields.get("overlapping_variant_count")
        self.variant_count: int | None = fields.get("variant_count")
        self.sample_count: int | None = fields.get("sample_count")
        self.uncounted_datasets: list[str] = fields.get("uncounted_datasets", [])
        self.uncovered_datasets: list[str] = fields.get("uncovered_datasets", [])
        self.partly_covered_datasets: list[str] = fields.get("partly_covered_datasets", [])
        self.unconsulted_datasets: list[dict[str, str]] = fields.get("unconsulted_datasets", [])
        # The remaining fields belong to an entry of a variant list.
        self.input: str | None = fields.get("input")
        self.variant: str | None = fields.get("variant")
        self.error: dict[str, str] | None = fields.get("error")

    def __getitem__(self, name: str) -> Any:
        return self._fields[name]

    def __bool__(self) -> bool:
        if self.exists is None:
            cause = self.error["message"] if self.error else "some sites are incomplete, and the others have no hit"
            raise UnknownAnswerError(f"the answer is unknown: {cause}")
        return self.exists

    def __repr__(self) -> str:
        is_shown = {name: value != [] and name not in ("records", "variants") for name, value in self._fields.items()}
        fields = ", ".join(f"{name}={value!r}" for name, value in self._fields.items() if is_shown[name])
        return f"{type(self).__name__}({fields})"


class Result(Answer):
    """A complete or partial query. Iterating over a `records` query yields the rows of every page."""

    def __init__(self, document: dict[str, Any], transport: Transport) -> None:
        status = {name: document[name] for name in ("state", "incomplete_sites")}
        super().__init__(status | document["result"])
        self._transport = transport
        self.document = document
        self.id: str = document["id"]
        self.state: Literal["complete", "partial"] = document["state"]
        self.matching: Literal["normalized", "trimmed"] = document["matching"]
        self.query: dict[str, Any] = document["query"]
        self.sites: list[dict[str, Any]] = document["sites"]
        self.incomplete_sites: list[str] = document["incomplete_sites"]
        self.variants = [Answer(entry) for entry in self._fields.get("variants", [])]

    def __bool__(self) -> bool:
        if self.variants:
            raise UnknownAnswerError("a variant list has one answer for each entry of `variants`")
        return super().__bool__()

    def __len__(self) -> int:
        if self.variant_count is None:
            raise TypeError("only a records query has rows")
        return self.variant_count

    def __iter__(self) -> Iterator[Row]:
        page = self._fields
        if "records" not in page:
            raise TypeError("only a records query has rows")
        # The coordinator encodes the next page while the caller consumes this one.
        with ThreadPoolExecutor(1) as executor:
            while page["next_cursor"] is not None:
                parameters = urlencode({"cursor": page["next_cursor"], "limit": PAGE_ROW_COUNT})
                path = f"{build_query_path(self.id)}/records?{parameters}"
                next_page = executor.submit(self._transport.request_json, "GET", path)
                yield from page["records"]
                page = next_page.result()
        yield from page["records"]

    @property
    def records(self) -> list[Row]:
        """The rows of every page."""
        return list(self)

    def save(
        self, path: str | os.PathLike[str], format: Literal["json", "tsv", "parquet", "vcf"] | None = None
    ) -> None:
        """Writes the whole answer, in the format of `path`'s extension by default."""
        path = Path(path)
        temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}")

        def write_file(response: urllib3.BaseHTTPResponse) -> None:
            with temporary_path.open("wb") as file:
                shutil.copyfileobj(response, file, 1 << 20)

        try:
            self._transport.send_request("GET", self._build_export_path(format or path.suffix[1:].lower()), write_file)
            temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def to_pandas(self) -> pandas.DataFrame:
        """Returns the rows, or one row for each target. `attrs` holds the state and the coverage."""
        import pandas

        frame = pandas.read_parquet(self._download_parquet(), dtype_backend="numpy_nullable")
        names = ("state", "incomplete_sites", "sample_count", "uncovered_datasets", "unconsulted_datasets")
        frame.attrs.update({name: self._fields[name] for name in names})
        return frame

    def to_polars(self) -> polars.DataFrame:
        """Returns the rows, or one row for each target."""
        import polars

        return polars.read_parquet(self._download_parquet())

    def _build_export_path(self, format: str) -> str:
        return f"{build_query_path(self.id)}/export?{urlencode({'format': format})}"

    def _download_parquet(self) -> io.BytesIO:
        path = self._build_export_path("parquet")
        return self._transport.send_request("GET", path, lambda response: io.BytesIO(response.data))
