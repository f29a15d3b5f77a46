"""The answers of queries."""

from __future__ import annotations

import io
import os
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, Generic, Literal, TypedDict, TypeVar, cast
from urllib.parse import quote, urlencode

from fedvar.errors import FedvarError, UnknownAnswerError
from fedvar.transport import Transport

if TYPE_CHECKING:
    import pandas
    import polars
    import pyarrow  # type: ignore[import-untyped, unused-ignore]

Value = TypeVar("Value")

PAGE_ROW_COUNT = 20_000
# The request's fields that change what the answer for a target means.
SCOPE_FIELDS = (
    "assembly",
    "feature",
    "padding",
    "transcript",
    "pass_only",
    "calls",
    "min_dosage",
    "filter",
    "people",
    "group_by",
    "combine",
    "sites",
    "exclude_sites",
    "datasets",
)


def build_query_path(query_id: str) -> str:
    return "/v1/queries/" + quote(query_id, safe="")


class Consequence(TypedDict, total=False):
    """The fields that `include_consequences` adds."""

    gene: str | None
    transcript: str | None
    consequence: str | None
    hgvs_c: str | None
    hgvs_p: str | None


class Row(Consequence):
    """One distinct variant, totalled over the complete sites."""

    contig: str
    position: int
    end: int
    ref: str
    alt: str
    carrier_count: int | None
    allele_count: int | None
    homozygous_count: int | None
    hemizygous_count: int | None
    filtered_carrier_count: int | None
    called_sample_count: int
    allele_number: int
    unlisted_sample_count: int
    site_count: int
    sample_count: int
    missing_sample_count: int
    off_target_carrier_count: int | None
    carrier_frequency: float | None
    allele_frequency: float | None


@dataclass(frozen=True)
class Progress:
    """The state of a query. While it runs, `interim` is the answer over the sites that are complete so far."""

    query_id: str
    finished_site_count: int
    site_count: int
    interim: Answer | None = field(default=None, compare=False)
    # A long list takes several queries.
    part_index: int = 0
    part_count: int = 1


class Field(Generic[Value]):
    """An attribute that is read from an answer's JSON on access, so that a long list copies nothing."""

    def __init__(self, create_default: Callable[[], object] = lambda: None) -> None:
        self._create_default = create_default

    def __set_name__(self, owner: type, name: str) -> None:
        self._name = name

    def __get__(self, answer: Answer | None, owner: type) -> Value:
        return cast(Value, self if answer is None else answer._fields.get(self._name, self._create_default()))


class DatasetList(Field[Value]):
    """An `X_datasets` field. It raises if `site_detail` has omitted the IDs, because an empty list would be wrong."""

    def __get__(self, answer: Answer | None, owner: type) -> Value:
        count_name = self._name.removesuffix("s") + "_count"
        if answer is not None and self._name not in answer._fields and answer._fields.get(count_name):
            raise AttributeError(f'{self._name} needs site_detail="all"; this answer has {count_name}')
        return super().__get__(answer, owner)


class DatasetCount(Field[int]):
    """An `X_dataset_count` field, which follows from the IDs if the answer has those."""

    def __get__(self, answer: Answer | None, owner: type) -> int:
        if answer is None or self._name in answer._fields:
            return super().__get__(answer, owner)
        return len(answer._fields.get(self._name.removesuffix("_count") + "s", []))


class Answer:
    """The answer for one target. A count is `None` if it is unknown or the query's kind omits it.

    `bool()` is true for present and false for absent. It raises `UnknownAnswerError` otherwise.
    """

    exists = Field[bool | None]()
    verdict = Field[Literal["present", "absent", "inconclusive"] | None]()
    verdict_reasons = Field[list[str]](list)
    related_variants = Field[list[dict[str, Any]]](list)
    carrier_count = Field[int | None]()
    allele_count = Field[int | None]()
    homozygous_count = Field[int | None]()
    hemizygous_count = Field[int | None]()
    filtered_carrier_count = Field[int | None]()
    low_quality_carrier_count = Field[int | None]()
    unknown_quality_carrier_count = Field[int | None]()
    called_sample_count = Field[int | None]()
    allele_number = Field[int | None]()
    unlisted_sample_count = Field[int | None]()
    missing_sample_count = Field[int | None]()
    off_target_carrier_count = Field[int | None]()
    unknown_value_carrier_count = Field[int | None]()
    carrier_frequency = Field[float | None]()
    allele_frequency = Field[float | None]()
    faf95 = Field[float | None]()
    gene = Field[str | None]()
    transcript = Field[str | None]()
    consequence = Field[str | None]()
    hgvs_c = Field[str | None]()
    hgvs_p = Field[str | None]()
    groups = Field[list[dict[str, Any]]](list)
    datasets = Field[list[dict[str, Any]] | None]()
    overlapping_variant_count = Field[int | None]()
    variant_count = Field[int | None]()
    sample_count = Field[int | None]()
    uncounted_datasets = DatasetList[list[str]](list)
    uncounted_dataset_count = DatasetCount()
    uncovered_datasets = DatasetList[list[str]](list)
    uncovered_dataset_count = DatasetCount()
    partly_covered_datasets = DatasetList[list[str]](list)
    partly_covered_dataset_count = DatasetCount()
    unconsulted_datasets = DatasetList[list[dict[str, str]]](list)
    unconsulted_dataset_count = DatasetCount()
    unverified_datasets = DatasetList[list[str]](list)
    unverified_dataset_count = DatasetCount()
    lifted_datasets = DatasetList[list[str]](list)
    lifted_dataset_count = DatasetCount()
    # The remaining fields belong to an entry of a variant list.
    input = Field[str | None]()
    variant = Field[str | None]()
    error = Field[dict[str, str] | None]()

    def __init__(self, fields: dict[str, Any]) -> None:
        self._fields = fields

    @cached_property
    def variants(self) -> list[Answer]:
        return [Answer(entry) for entry in self._fields.get("variants", [])]

    def __getitem__(self, name: str) -> Any:
        return self._fields[name]

    def __bool__(self) -> bool:
        if self.exists is None:
            if self.error:
                raise UnknownAnswerError(f"the entry has no answer: {self.error['message']}")
            causes = [*self.verdict_reasons, *(related["variant"] for related in self.related_variants)]
            raise UnknownAnswerError(f"the answer is inconclusive: {' '.join(causes)}")
        return self.exists

    def __repr__(self) -> str:
        is_shown = {name: value != [] and name not in ("records", "variants") for name, value in self._fields.items()}
        fields = ", ".join(f"{name}={value!r}" for name, value in self._fields.items() if is_shown[name])
        return f"{type(self).__name__}({fields})"


class Result(Answer):
    """A complete or partial query. Iterating over a `records` query yields the rows of every page."""

    def __init__(self, document: dict[str, Any], transport: Transport) -> None:
        status = {name: document[name] for name in ("state", "incomplete_sites")}
        if document.get("stale_sites"):
            status["stale_sites"] = document["stale_sites"]
        self.scope: dict[str, Any] = {name: value for name, value in document["query"].items() if name in SCOPE_FIELDS}
        super().__init__(status | document["result"] | {"scope": self.scope})
        self._optional_transport: Transport | None = transport
        self.document = document
        self.id: str = document["id"]
        self.state: Literal["complete", "partial"] = document["state"]
        self.matching: Literal["normalized", "trimmed"] = document["matching"]
        self.query: dict[str, Any] = document["query"]
        self.sites: list[dict[str, Any]] = document["sites"]
        self.incomplete_sites: list[str] = document["incomplete_sites"]
        self.incomplete_reasons: dict[str, str] = document.get("incomplete_reasons", {})
        self.stale_sites: list[dict[str, Any]] = document.get("stale_sites", [])
        self.duration_ms: int | None = document.get("duration_ms")
        self.slowest_sites: list[dict[str, Any]] = document.get("slowest_sites", [])

    def __getstate__(self) -> dict[str, Any]:
        """A saved result must not hold the token."""
        return self.__dict__ | {"_optional_transport": None}

    @property
    def _transport(self) -> Transport:
        if self._optional_transport is None:
            raise FedvarError(f"a pickled result has no token; call client.get_result({self.id!r}) to download more")
        return self._optional_transport

    def __bool__(self) -> bool:
        if self.variants and "combine" not in self.query:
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
        self, path: str | os.PathLike[str], format: Literal["json", "tsv", "parquet", "arrow", "vcf"] | None = None
    ) -> None:
        """Writes the whole answer, in the format of `path`'s extension by default."""
        path = Path(path)
        temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}")
        try:
            with temporary_path.open("wb") as file:
                self._write_export(format or path.suffix[1:].lower(), file)
            temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def to_arrow(self) -> pyarrow.Table:
        """Returns the rows, or one row for each target. The schema's metadata has the verdict and the scope."""
        import pyarrow

        return pyarrow.ipc.open_file(self._download_export("arrow").getbuffer()).read_all()

    def to_pandas(self) -> pandas.DataFrame:
        """Returns the rows, or one row for each target. `attrs` holds the verdict, the scope and the coverage."""
        import pandas

        frame = pandas.read_feather(self._download_export("arrow"), dtype_backend="numpy_nullable")
        row_fields = ("records", "next_cursor", "variants")
        frame.attrs.update({name: value for name, value in self._fields.items() if name not in row_fields})
        return frame

    def to_polars(self) -> polars.DataFrame:
        """Returns the rows, or one row for each target."""
        import polars

        return polars.read_ipc(self._download_export("arrow"))

    def _write_export(self, format: str, file: IO[bytes]) -> None:
        self._transport.download_file(f"{build_query_path(self.id)}/export?{urlencode({'format': format})}", file)

    def _download_export(self, format: str) -> io.BytesIO:
        file = io.BytesIO()
        self._write_export(format, file)
        file.seek(0)
        return file
