"""Submission of queries."""

from __future__ import annotations

import dataclasses
import json
import os
import uuid
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import TYPE_CHECKING, Any, Literal, TypedDict, TypeVar, cast
from urllib.parse import quote

from fedvar._native import MAX_GROUPED_LIST_LENGTH, MAX_LIST_LENGTH, MAX_PART_SIZE, PartSchedule, split_list
from fedvar.annotation import AnnotationOptions, annotate_frame
from fedvar.errors import PartialResultError, QueryFailedError
from fedvar.list_files import ColumnRoles, VariantList, read_list
from fedvar.results import Answer, Progress, Result, build_query_path
from fedvar.split_result import SplitResult
from fedvar.transport import Transport

if TYPE_CHECKING:
    from typing_extensions import Self, Unpack

# A variant, a region or a gene; or a list of variants, which for `records` is a list of regions.
Target = str | Iterable[str] | None
Frame = TypeVar("Frame")

WAIT_S = 5
PROGRESS_WAIT_S = 0.5


class QueryOptions(TypedDict, total=False):
    """The optional arguments of a query. All but the first three are fields of the HTTP request."""

    allow_partial: bool
    on_progress: Callable[[Progress], None]
    idempotency_key: str
    regions: Sequence[str]
    variants: Sequence[str]
    gene: str
    feature: Literal["gene", "exon", "cds"]
    padding: int
    transcript: str
    include_consequences: bool
    sites: Sequence[str]
    exclude_sites: Sequence[str]
    site_detail: Literal["all", "hits", "none"]
    datasets: Sequence[str]
    pass_only: bool
    calls: Literal["all", "high_quality"]
    min_dosage: int
    filter: dict[str, Any]
    people: dict[str, list[str] | dict[str, Any]]
    group_by: Sequence[str]
    combine: Literal["any", "all"]
    include_datasets: bool
    limit: int
    timeout_s: float
    wait_for_sites: bool


class Client:
    """A connection to a fedvar service. It can be shared between threads, and with forked processes.

    `url` is one coordinator, or several as a list or separated by commas. `url`, `token` and
    `ca_file` default to `FEDVAR_URL`, `FEDVAR_TOKEN` and `FEDVAR_CA_FILE`. A request that gets no
    answer or a busy one is repeated at the next coordinator for up to `retry_timeout_s`.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_file: str | None = None,
        retry_timeout_s: float = 30,
    ) -> None:
        url = url or os.environ.get("FEDVAR_URL")
        token = token or os.environ.get("FEDVAR_TOKEN")
        if not url or not token:
            raise ValueError("pass url and token, or set FEDVAR_URL and FEDVAR_TOKEN")
        urls = [entry.strip() for entry in (url.split(",") if isinstance(url, str) else url)]
        self._transport = Transport(urls, token.strip(), ca_file or os.environ.get("FEDVAR_CA_FILE"), retry_timeout_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def exists(self, target: Target = None, *, assembly: str, **options: Unpack[QueryOptions]) -> Result:
        """Asks whether anyone carries a variant of `target`."""
        return self._run_query("exists", target, assembly, dict(options))

    def count(self, target: Target = None, *, assembly: str, **options: Unpack[QueryOptions]) -> Result:
        """Counts the carriers and the alleles of `target`."""
        return self._run_query("count", target, assembly, dict(options))

    def records(self, target: Target = None, *, assembly: str, **options: Unpack[QueryOptions]) -> Result:
        """Lists the variants that exist in `target`."""
        return self._run_query("records", target, assembly, dict(options))

    def annotate(
        self,
        frame: Frame,
        *,
        assembly: str,
        columns: Mapping[str, str] | None = None,
        allow_partial: bool = False,
        **options: Unpack[AnnotationOptions],
    ) -> Frame:
        """Returns a copy of a pandas, Polars or Arrow table with the totals of each row's variant. It needs pyarrow.

        The contig, the 1-based position, REF and one ALT are found by their usual names, and so are the assembly
        and the end of a symbolic allele. `columns` gives roles to others, as in `{"Start": "position"}`. No other
        column is sent, and the service stores no variant.
        """
        all_options = {"assembly": assembly, **options}
        return cast("Frame", annotate_frame(self._transport, frame, columns or {}, allow_partial, all_options))

    def get_result(self, query_id: str, *, allow_partial: bool = False) -> Result:
        """Waits for an earlier query and returns its answer."""
        paths = [build_query_path(part_id) + "?wait=0" for part_id in query_id.split(",")]
        parts = [self._wait_for_result(self._transport.request_json("GET", path), None) for path in paths]
        return join_parts(parts, allow_partial, [])

    def list_columns(self) -> list[dict[str, Any]]:
        """Returns the `name`, `type` and any declared `values` of each column that `people` and `group_by` can use."""
        return list(self._transport.request_json("GET", "/v1/columns")["columns"])

    def search_terms(self, column: str, text: str) -> list[dict[str, str]]:
        """Returns the `id` and `label` of up to 20 terms of the ontology of `column`, by an ID or a part of a label."""
        path = f"/v1/columns/{quote(column, safe='')}/terms?search={quote(text, safe='')}"
        return list(self._transport.request_json("GET", path)["terms"])

    def list_queries(self, limit: int = 20) -> list[dict[str, Any]]:
        """Returns the `id`, `state` and `query` of the user's recent queries, newest first."""
        page = self._transport.request_json("GET", f"/v1/queries?limit={limit:d}")
        queries = list(page["queries"])
        while cursor := page.get("next_cursor"):
            page = self._transport.request_json("GET", f"/v1/queries?limit={limit - len(queries):d}&cursor={cursor}")
            queries += page["queries"]
        return queries

    def release_records(self, query_id: str) -> None:
        """Deletes the stored rows of a query, which frees their quota."""
        for part_id in query_id.split(","):
            self._transport.send_request("DELETE", build_query_path(part_id) + "/records", b"".join)

    def cancel_query(self, query_id: str) -> None:
        for part_id in query_id.split(","):
            self._transport.request_json("DELETE", build_query_path(part_id))

    def create_watch(
        self, target: Target = None, *, assembly: str, label: str | None = None, **options: Unpack[QueryOptions]
    ) -> dict[str, Any]:
        """Stores a `count` of `target`, which gives an event whenever a site gains carriers. Returns the watch."""
        fields: dict[str, Any] = dict(options)
        headers = {"Idempotency-Key": fields.pop("idempotency_key", None) or uuid.uuid4().hex}
        body = {"query": build_request("count", target, assembly, fields), "label": label}
        return self._transport.request_json("POST", "/v1/watches", json.dumps(body).encode(), headers)

    def list_watches(self) -> list[dict[str, Any]]:
        """Returns the user's watches, oldest first. An admin gets everybody's."""
        return self._fetch_pages("/v1/watches", "watches", None)

    def delete_watch(self, watch_id: str) -> None:
        """Deletes a watch and its events."""
        self._transport.send_request("DELETE", f"/v1/watches/{quote(watch_id, safe='')}", b"".join)

    def list_watch_events(self, watch_id: str | None = None, *, after: str | None = None) -> list[dict[str, Any]]:
        """Returns the events of one watch or of all, oldest first. `after` is the `id` of the last known event."""
        path = f"/v1/watches/{quote(watch_id, safe='')}/events" if watch_id else "/v1/watch-events"
        return self._fetch_pages(path, "events", after)

    def _fetch_pages(self, path: str, field: str, cursor: str | None) -> list[dict[str, Any]]:
        entries = []
        while True:
            page = self._transport.request_json("GET", f"{path}?cursor={quote(cursor, safe='')}" if cursor else path)
            entries += page[field]
            if not (cursor := page["next_cursor"]):
                return entries

    def read_variants(
        self, path: str | os.PathLike[str], *, assembly: str | None = None, columns: ColumnRoles | None = None
    ) -> VariantList:
        """Returns the variants of a VCF, CSV or TSV file, without sending any of it.

        A list that states another assembly than `assembly` is refused. Without `assembly`, each entry ends with the
        stated one, which the query checks. `columns` gives roles by title or number, as in `{"Result": "variant"}`.
        """
        return VariantList(*read_list(self._transport, path, assembly, columns or "", is_bed=False))

    def read_regions(self, path: str | os.PathLike[str], *, assembly: str | None = None) -> list[str]:
        """Returns the regions of a BED file, 1-based and inclusive. `assembly` is as in `read_variants`."""
        return read_list(self._transport, path, assembly, "", is_bed=True)[0]

    def _run_query(self, kind: str, target: Target, assembly: str, fields: dict[str, Any]) -> Result:
        allow_partial = fields.pop("allow_partial", False)
        on_progress = fields.pop("on_progress", None)
        idempotency_key = fields.pop("idempotency_key", None) or uuid.uuid4().hex
        requests = split_request(build_request(kind, target, assembly, fields))
        path = f"/v1/queries?wait={PROGRESS_WAIT_S if on_progress else WAIT_S}"

        def report_progress(index: int, progress: Progress) -> None:
            on_progress(dataclasses.replace(progress, part_index=index, part_count=len(requests)))

        def run_part(index: int, skipped_sites: list[str]) -> Result:
            request, key = requests[index], f"{idempotency_key}-{index}" if index else idempotency_key
            if skipped_sites:
                request = request | {"skipped_sites": skipped_sites}
                key += f"-{zlib.crc32(' '.join(skipped_sites).encode()):08x}"
            document = self._transport.request_json(
                "POST", path, json.dumps(request).encode(), {"Idempotency-Key": key}
            )
            return self._wait_for_result(document, partial(report_progress, index) if on_progress else None)

        row_numbers = target.list_row_numbers() if isinstance(target, VariantList) else []
        return join_parts(run_parts(len(requests), run_part), allow_partial, row_numbers)

    def _wait_for_result(self, document: dict[str, Any], on_progress: Callable[[Progress], None] | None) -> Result:
        while True:
            if on_progress:
                finished_count = sum(site["state"] != "running" for site in document["sites"])
                site_count = document.get("site_count", len(document["sites"]))
                finished_count = finished_count if document["state"] == "running" else site_count
                interim = Answer(document["interim"]) if "interim" in document else None
                on_progress(Progress(document["id"], finished_count, site_count, interim))
            if document["state"] != "running":
                break
            path = f"{build_query_path(document['id'])}?wait={PROGRESS_WAIT_S if on_progress else WAIT_S}"
            document = self._transport.request_json("GET", path)
        if document["state"] == "failed":
            error = document["error"]
            raise QueryFailedError(f"query {document['id']} failed: {error['message']} ({error['code']})")
        return Result(document, self._transport)


def build_request(kind: str, target: Target, assembly: str, fields: dict[str, Any]) -> dict[str, Any]:
    if isinstance(target, str):
        fields["target"] = target
    elif target is not None:
        fields["regions" if kind == "records" else "variants"] = list(target)
    return {"kind": kind, "assembly": assembly, **fields}


def split_request(request: dict[str, Any]) -> list[dict[str, Any]]:
    """Returns requests of at most `MAX_LIST_LENGTH` variants and `MAX_PART_SIZE`, unless `combine` needs one."""
    variants = request.get("variants")
    if not variants or request.get("combine"):
        return [request]
    part_length = MAX_GROUPED_LIST_LENGTH if request.get("group_by") else MAX_LIST_LENGTH
    # The coordinator refuses an entry that is no string, such as the NaN of an empty cell.
    ranges = split_list([len(str(variant)) for variant in variants], part_length, MAX_PART_SIZE)
    if len(ranges) > 1:
        # The parts are joined by the IDs of their sites and datasets.
        request = {name: value for name, value in request.items() if name != "site_detail"}
    return [request | {"variants": variants[start:end]} for start, end in ranges]


def run_parts(part_count: int, run_part: Callable[[int, list[str]], Result]) -> list[Result]:
    """`run_part` takes the index of a part and its `skipped_sites`. A part can run several times."""
    parts: dict[int, Result] = {}
    schedule = PartSchedule(part_count)
    for index, skipped_sites in iter(schedule.get_next_part, None):
        parts[index] = run_part(index, skipped_sites)
        schedule.finish_part(parts[index].incomplete_sites)
    return [parts[index] for index in range(part_count)]


def join_parts(parts: Sequence[Result], allow_partial: bool, row_numbers: Sequence[int]) -> Result:
    has_row_error = bool(row_numbers) and any(entry.error for entry in parts[0].variants)
    result = SplitResult(parts, row_numbers) if len(parts) > 1 or has_row_error else parts[0]
    if result.state != "complete" and not allow_partial:
        raise PartialResultError(result)
    return result
