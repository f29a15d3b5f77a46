"""HTTP requests with retries and failover between coordinators."""

from __future__ import annotations

import io
import ipaddress
import json
import os
import random
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from typing import IO, Any, TypeVar

import urllib3
from urllib3.exceptions import HTTPError, NewConnectionError, ProtocolError

from fedvar.errors import ApiError, UnavailableError

Value = TypeVar("Value")

CONNECT_TIMEOUT_S = 3.0
READ_TIMEOUT_S = 15.0
MAX_BUSY_JITTER_S = 8.0
# How many successive attempts that receive a part of a body, and no more than an earlier one, renew the retry timeout.
MAX_STALL_COUNT = 5
PROBE_INTERVAL_S = 1.25
PROBE_TIMEOUT_S = 1.5
RETRIED_STATUSES = frozenset({429, 502, 503, 504})
CHUNK_SIZE = 1 << 17
# The coordinator echoes this header, and appends its value to an export only after the last byte.
END_MARKER_HEADER = "Fedvar-End-Marker"


class Transport:
    """Keeps connections open, and keeps using the last coordinator that answered."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | None, retry_timeout_s: float) -> None:
        for url in urls:
            if not is_secure_url(url):
                raise ValueError(f"url {url!r} must start with https://, or with http:// on loopback")
        self._urls = [url.rstrip("/") for url in urls]
        self._url_index = 0
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._retry_timeout_s = retry_timeout_s
        self._ca_file = ca_file
        self._pools_by_process_id: dict[int, urllib3.PoolManager] = {}

    def __getstate__(self) -> dict[str, Any]:
        """A client can pass to another process, which opens its own connections."""
        return self.__dict__ | {"_pools_by_process_id": {}}

    def _get_pool(self) -> urllib3.PoolManager:
        """A forked process that used an inherited connection would read the responses of other processes."""
        process_id = os.getpid()
        if process_id not in self._pools_by_process_id:
            timeout = urllib3.Timeout(connect=CONNECT_TIMEOUT_S, read=READ_TIMEOUT_S)
            pool = urllib3.PoolManager(maxsize=16, ca_certs=self._ca_file, retries=False, timeout=timeout)
            self._pools_by_process_id.setdefault(process_id, pool)
        return self._pools_by_process_id[process_id]

    def close(self) -> None:
        self._get_pool().clear()

    def request_json(
        self, method: str, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None
    ) -> dict[str, Any]:
        return self.send_request(method, path, decode_json, body, headers)

    def download_file(self, path: str, file: IO[bytes]) -> None:
        """Writes the export at `path` to `file`, and returns only if an end marker proves it whole."""
        marker = uuid.uuid4().hex

        def copy_body(chunks: Iterator[bytes]) -> None:
            # An earlier attempt can have written a part.
            file.seek(0)
            file.truncate()
            tail = b""
            for chunk in chunks:
                content = tail + chunk
                file.write(content[: -len(marker)])
                tail = content[-len(marker) :]
            if tail != marker.encode():
                raise ProtocolError("the download was interrupted")

        self.send_request("GET", path, copy_body, headers={END_MARKER_HEADER: marker})

    def send_request(
        self,
        method: str,
        path: str,
        read_body: Callable[[Iterator[bytes]], Value],
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        read_timeout_s: float | None = None,
    ) -> Value:
        """Repeats an idempotent request, `read_body` included, until it succeeds or is refused."""
        all_headers = {**self._headers, **(headers or {}), **({"Content-Length": str(len(body))} if body else {})}
        send = partial(self._get_pool().urlopen, method, headers=all_headers, preload_content=False)
        if read_timeout_s:
            send = partial(send, timeout=urllib3.Timeout(connect=CONNECT_TIMEOUT_S, read=read_timeout_s))
        deadline: float | None = None
        attempt_count = received_size = max_received_size = stall_count = 0
        busy_jitter_s = MAX_BUSY_JITTER_S / 16

        def count_bytes(chunk: bytes) -> bytes:
            nonlocal received_size
            received_size += len(chunk)
            return chunk

        while True:
            received_size = 0
            url_index = self._url_index
            url = self._urls[url_index]
            attempt_count += 1
            round_count, is_within_round = divmod(attempt_count, len(self._urls))
            delay_s = 0.0 if is_within_round else min(0.05 * 2 ** min(round_count, 6), 2.0) * random.uniform(0.5, 1)
            try:
                # The socket's timeout applies to each block of a file, but to all of a `bytes` object.
                response = self._call_with_probes(url, partial(send, url + path, body=body and io.BytesIO(body)))
                chunks = iter(partial(self._call_with_probes, url, partial(next, read_chunks(response), b"")), b"")
                if response.status < 300:
                    if response.headers.get(END_MARKER_HEADER) != all_headers.get(END_MARKER_HEADER):
                        raise ProtocolError(f"the header {END_MARKER_HEADER} is missing; a proxy must forward it")
                    return read_body(map(count_bytes, chunks))
                error: Exception = parse_error(response.status, b"".join(chunks))
                if response.status not in RETRIED_STATUSES:
                    raise error
                if response.status == 429:
                    # Clients that were refused together must not return together.
                    busy_jitter_s = min(2 * busy_jitter_s, MAX_BUSY_JITTER_S)
                    delay_s = (urllib3.Retry().get_retry_after(response) or 1.0) + random.uniform(0, busy_jitter_s)
            except HTTPError as cause:
                error = UnavailableError(f"cannot reach coordinator {url}: {cause}")
            self._url_index = (url_index + 1) % len(self._urls)
            # An interrupted download is a new failure, unless its attempts keep ending before an earlier one did.
            if received_size:
                stall_count = 0 if received_size > max_received_size else stall_count + 1
                max_received_size = max(max_received_size, received_size)
                deadline = deadline if stall_count > MAX_STALL_COUNT else None
            deadline = deadline or time.monotonic() + self._retry_timeout_s
            if delay_s and time.monotonic() + delay_s > deadline:
                raise error
            time.sleep(delay_s)

    def _call_with_probes(self, url: str, receive: Callable[[], Value]) -> Value:
        """A paused coordinator keeps its connections open, so only a probe tells it from one with a long request."""
        if len(self._urls) == 1:
            return receive()
        future: Future[Value] = Future()

        def resolve_future() -> None:
            try:
                future.set_result(receive())
            except Exception as error:
                future.set_exception(error)

        threading.Thread(target=resolve_future, daemon=True).start()
        while not wait([future], PROBE_INTERVAL_S).done:
            try:
                self._get_pool().urlopen("GET", url + "/healthz", timeout=PROBE_TIMEOUT_S)
            except HTTPError as error:
                # A coordinator that is shutting down refuses the probe, and a download on a slow link delays it.
                if not isinstance(error, NewConnectionError | ProtocolError) and not future.done():
                    raise
        return future.result()


def is_secure_url(url: str) -> bool:
    parts = urllib3.util.parse_url(url)
    is_loopback = parts.host == "localhost"
    with suppress(ValueError):
        is_loopback = ipaddress.ip_address((parts.host or "").strip("[]")).is_loopback
    return parts.scheme == "https" or (parts.scheme == "http" and is_loopback)


def read_chunks(response: urllib3.BaseHTTPResponse) -> Iterator[bytes]:
    with response:
        yield from response.stream(CHUNK_SIZE)


def decode_json(chunks: Iterator[bytes]) -> dict[str, Any]:
    try:
        return dict(json.loads(b"".join(chunks)))
    except ValueError as error:
        # `http.client` accepts a truncated head, and then ends the body at the end of the connection.
        raise ProtocolError(f"the response is not a whole JSON object: {error}") from error


def parse_error(status: int, body: bytes) -> ApiError:
    try:
        error = json.loads(body)["error"]
        return ApiError(status, error["code"], error["message"])
    except (ValueError, KeyError, TypeError):
        return ApiError(status, "invalid_response", f"status {status} has no fedvar error body")
