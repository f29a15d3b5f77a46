"""Submission of queries."""

from __future__ import annotations

import json
import os
import uuid
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypedDict

from fedvar.errors import PartialResultError, QueryFailedError
from fedvar.results import Progress, Result, build_query_path
from fedvar.transport import Transport

if TYPE_CHECKING:
    from typing_extensions import Self, Unpack

# A variant, a region or a gene; or a list of variants, which for `records` is a list of regions.
Target = str | Iterable[str] | None

WAIT_S = 5
PROGRESS_WAIT_S = 0.5


class QueryOptions(TypedDict, total=False):
    """The optional arguments of a query. All but the first three are fields of the HTTP request."""

    allow_partial: bool
    on_progress: Callable[[Progress], None]
    idempotency_key: str
    regions: Sequence[str]
    gene: str
    feature: Literal["gene", "exon", "cds"]
    sites: Sequence[str]
    datasets: Sequence[str]
    pass_only: bool
    filter: dict[str, Any]
    limit: int
    timeout_s: float


class Client:
    """A connection to a fedvar service. It can be shared between threads.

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

    def get_result(self, query_id: str, *, allow_partial: bool = False) -> Result:
        """Waits for an earlier query and returns its answer."""
        document = self._transport.request_json("GET", build_query_path(query_id) + "?wait=0")
        return self._wait_for_result(document, allow_partial, None)

    def cancel_query(self, query_id: str) -> None:
        self._transport.request_json("DELETE", build_query_path(query_id))

    def read_variants(self, path: str | os.PathLike[str]) -> list[str]:
        """Returns the variants of a VCF, CSV or TSV file, which the service parses."""
        return self._read_list("variants", path)

    def read_regions(self, path: str | os.PathLike[str]) -> list[str]:
        """Returns the regions of a BED file, 1-based and inclusive."""
        return self._read_list("regions", path)

    def _read_list(self, kind: str, path: str | os.PathLike[str]) -> list[str]:
        headers = {"Content-Type": "application/octet-stream"}
        return list(
            self._transport.request_json("POST", f"/v1/lists?kind={kind}", Path(path).read_bytes(), headers)[kind]
        )

    def _run_query(self, kind: str, target: Target, assembly: str, fields: dict[str, Any]) -> Result:
        allow_partial = fields.pop("allow_partial", False)
        on_progress = fields.pop("on_progress", None)
        headers = {"Idempotency-Key": fields.pop("idempotency_key", None) or uuid.uuid4().hex}
        if isinstance(target, str):
            fields["target"] = target
        elif target is not None:
            fields["regions" if kind == "records" else "variants"] = list(target)
        body = json.dumps({"kind": kind, "assembly": assembly, **fields}).encode()
        path = f"/v1/queries?wait={PROGRESS_WAIT_S if on_progress else WAIT_S}"
        return self._wait_for_result(
            self._transport.request_json("POST", path, body, headers), allow_partial, on_progress
        )

    def _wait_for_result(
        self, document: dict[str, Any], allow_partial: bool, on_progress: Callable[[Progress], None] | None
    ) -> Result:
        while True:
            if on_progress:
                finished_count = sum(site["state"] != "running" for site in document["sites"])
                on_progress(Progress(document["id"], finished_count, len(document["sites"])))
            if document["state"] != "running":
                break
            path = f"{build_query_path(document['id'])}?wait={PROGRESS_WAIT_S if on_progress else WAIT_S}"
            document = self._transport.request_json("GET", path)
        if document["state"] == "failed":
            error = document["error"]
            raise QueryFailedError(f"query {document['id']} failed: {error['message']} ({error['code']})")
        result = Result(document, self._transport)
        if result.state != "complete" and not allow_partial:
            raise PartialResultError(result)
        return result
