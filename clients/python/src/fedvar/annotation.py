"""Adds the consortium's totals to the rows of a data frame, through `/v1/annotations`."""

from __future__ import annotations

import json
import warnings
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import TYPE_CHECKING, Any, Literal, TypedDict
from urllib.parse import urlencode

from urllib3.exceptions import ProtocolError

from fedvar.errors import ApiError, PartialAnnotationError
from fedvar.frame_variants import list_variants
from fedvar.transport import Transport

if TYPE_CHECKING:
    import pyarrow  # type: ignore[import-untyped, unused-ignore]

BATCH_LENGTH = 16_000
BATCH_SIZE = 2 << 20
CONCURRENT_BATCH_COUNT = 6
# A batch can wait this long for its turn, and by default it can run as long.
BATCH_TIMEOUT_S = 600
# From this many rows on, a REF that mostly contradicts the reference shows another assembly.
MIN_COMPARED_COUNT = 100

# The added column for each column of the response.
ADDED_COLUMNS = {
    "verdict": "fedvar_verdict",
    "carrier_count": "fedvar_carriers",
    "allele_count": "fedvar_ac",
    "allele_frequency": "fedvar_af",
    "homozygous_count": "fedvar_homozygous",
    "sample_count": "fedvar_people",
    "is_partial": "fedvar_partial",
    "is_unlifted": "fedvar_unlifted",
    "error": "fedvar_error",
}


class AnnotationOptions(TypedDict, total=False):
    """They have the meaning of a query's fields."""

    sites: Sequence[str]
    exclude_sites: Sequence[str]
    datasets: Sequence[str]
    pass_only: bool
    calls: Literal["all", "high_quality"]
    timeout_s: float


def split_batches(texts: Sequence[str]) -> Iterator[bytes]:
    start, size = 0, 0
    for index, text in enumerate(texts, 1):
        size += len(text) + 1
        if index - start == BATCH_LENGTH or size >= BATCH_SIZE or index == len(texts):
            yield ("\n".join(texts[start:index]) + "\n").encode()
            start, size = index, 0


def fetch_batches(transport: Transport, texts: Sequence[str], options: Mapping[str, Any]) -> list[pyarrow.Table]:
    import pyarrow

    def format_option(value: object) -> str:
        if isinstance(value, Iterable):
            return value if isinstance(value, str) else ",".join(value)
        return json.dumps(value)

    def read_table(chunks: Iterator[bytes]) -> pyarrow.Table:
        try:
            return pyarrow.ipc.open_file(b"".join(chunks)).read_all()
        except pyarrow.ArrowInvalid as error:
            raise ProtocolError(f"the response is not a whole Arrow file: {error}") from error

    values = {name: format_option(value) for name, value in options.items() if value is not None}
    parameters = urlencode({name: text for name, text in values.items() if text or name != "exclude_sites"})
    check = json.dumps({"allele_count": len(texts)}).encode()
    transport.send_request("POST", f"/v1/annotations/check?{parameters}", b"".join, check)
    timeout_s = BATCH_TIMEOUT_S + (options.get("timeout_s") or BATCH_TIMEOUT_S)

    def fetch_batch(body: bytes) -> pyarrow.Table:
        path, headers = f"/v1/annotations?{parameters}", {"Content-Type": "text/plain"}
        return transport.send_request("POST", path, read_table, body, headers, read_timeout_s=timeout_s)

    bodies, tables, concurrency = list(split_batches(texts)), list[pyarrow.Table](), CONCURRENT_BATCH_COUNT
    while len(tables) < len(bodies):
        executor = ThreadPoolExecutor(concurrency)
        try:
            for table in executor.map(fetch_batch, bodies[len(tables) :]):
                tables.append(table)
        except ApiError as error:
            # The uploads share one link, and a coordinator refuses a slow one.
            if error.status != HTTPStatus.REQUEST_TIMEOUT or concurrency == 1:
                raise
            concurrency //= 2
            executor.shutdown(cancel_futures=True)
        finally:
            executor.shutdown(wait=False, cancel_futures=True)
    return tables


def join_batches(batches: Sequence[pyarrow.Table], row_indexes: Sequence[int], row_count: int) -> pyarrow.Table:
    """Returns the added columns in the order of the frame. `row_indexes` has the row of each sent variant."""
    import pyarrow

    text, count, flag = pyarrow.string(), pyarrow.int64(), pyarrow.bool_()
    types = [text, count, count, pyarrow.float64(), count, count, flag, flag, text]
    schema = pyarrow.schema(zip(ADDED_COLUMNS, types, strict=True))
    unsent_row = pyarrow.Table.from_pylist(
        [{"is_partial": False, "is_unlifted": False, "error": "invalid_target"}], schema
    )
    table = pyarrow.concat_tables([*(batch.select(schema.names).cast(schema) for batch in batches), unsent_row])
    indexes = [len(row_indexes)] * row_count
    for index, row_index in enumerate(row_indexes):
        indexes[row_index] = index
    return table.take(pyarrow.array(indexes, count)).rename_columns(list(ADDED_COLUMNS.values()))


def check_reference(table: pyarrow.Table, assembly: str) -> None:
    """The rows of another assembly whose REF fits by chance would be absent."""
    error_counts = Counter(table["fedvar_error"].to_pylist())
    mismatch_count = error_counts["reference_mismatch"]
    compared_count = mismatch_count + error_counts[None]
    if compared_count >= MIN_COMPARED_COUNT and mismatch_count > compared_count // 2:
        message = f"REF contradicts the reference of {assembly} in {mismatch_count} of {compared_count} rows"
        raise ApiError(422, "assembly_mismatch", message)


def append_columns(frame: Any, table: pyarrow.Table) -> Any:
    """Returns a copy of `frame` with the columns of `table`, which replace those of an earlier annotation."""
    import pyarrow

    if isinstance(frame, pyarrow.Table):
        frame = frame.drop_columns([name for name in table.column_names if name in frame.column_names])
        for name in table.column_names:
            frame = frame.append_column(name, table[name])
        return frame
    if hasattr(frame, "with_columns"):
        import polars

        return frame.with_columns(polars.DataFrame(table))
    import pandas

    types = {"string": "string", "int64": "Int64", "double": "Float64"}
    added = table.to_pandas(types_mapper=lambda key: pandas.api.types.pandas_dtype(types.get(str(key), "boolean")))
    return frame.assign(**{name: added[name].array for name in table.column_names})


def annotate_frame(
    transport: Transport, frame: Any, columns: Mapping[str, str], allow_partial: bool, options: Mapping[str, Any]
) -> Any:
    variants = list_variants(transport, frame, columns, options["assembly"])
    batches = fetch_batches(transport, [variant.text for variant in variants], options)
    table = join_batches(batches, [variant.row_index for variant in variants], len(frame))
    check_reference(table, options["assembly"])
    statuses = [json.loads(batch.schema.metadata[b"fedvar.status"]) for batch in batches]
    reasons = {site: reason for status in statuses for site, reason in status["incomplete_reasons"].items()}
    unconsulted = {dataset["id"]: dataset for status in statuses for dataset in status["unconsulted_datasets"]}
    annotated = append_columns(frame, table)
    if hasattr(annotated, "attrs"):
        stale_sites = {site["id"]: site for status in statuses for site in status["stale_sites"]}
        annotated.attrs.update(
            incomplete_sites=sorted(reasons),
            stale_sites=list(stale_sites.values()),
            unconsulted_datasets=list(unconsulted.values()),
        )
    if unconsulted:
        causes = {name: dataset.get("detail") or dataset["reason"] for name, dataset in unconsulted.items()}
        descriptions = ", ".join(f"{name} ({cause})" for name, cause in causes.items())
        warnings.warn(f"these datasets were not consulted: {descriptions}", stacklevel=3)
    if reasons and not allow_partial:
        raise PartialAnnotationError(annotated, reasons)
    return annotated
