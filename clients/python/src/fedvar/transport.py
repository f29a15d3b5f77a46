"""HTTP requests with retries and failover between coordinators."""

from __future__ import annotations

import json
import random
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import urllib3

from fedvar.errors import ApiError, UnavailableError

Value = TypeVar("Value")

CONNECT_TIMEOUT_S = 3.0
READ_TIMEOUT_S = 15.0
MAX_BUSY_JITTER_S = 8.0
PROBE_INTERVAL_S = 1.25
PROBE_TIMEOUT_S = 1.5
RETRIED_STATUSES = frozenset({429, 502, 503, 504})


class Transport:
    """Keeps connections open, and keeps using the last coordinator that answered."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | None, retry_timeout_s: float) -> None:
        for url in urls:
            if urllib3.util.parse_url(url).scheme not in ("http", "https"):
                raise ValueError(f"url {url!r} must start with http:// or https://")
        self._urls = [url.rstrip("/") for url in urls]
        self._url_index = 0
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._retry_timeout_s = retry_timeout_s
        timeout = urllib3.Timeout(connect=CONNECT_TIMEOUT_S, read=READ_TIMEOUT_S)
        self._pool = urllib3.PoolManager(maxsize=16, ca_certs=ca_file, retries=False, timeout=timeout)

    def close(self) -> None:
        self._pool.clear()

    def request_json(
        self, method: str, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None
    ) -> dict[str, Any]:
        return self.send_request(method, path, lambda response: dict(json.loads(response.data)), body, headers)

    def send_request(
        self,
        method: str,
        path: str,
        read_body: Callable[[urllib3.BaseHTTPResponse], Value],
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Value:
        """Repeats an idempotent request, `read_body` included, until it succeeds or is refused."""
        deadline = time.monotonic() + self._retry_timeout_s
        attempt_count = 0
        busy_jitter_s = MAX_BUSY_JITTER_S / 16
        while True:
            url_index = self._url_index
            url = self._urls[url_index]
            attempt_count += 1
            round_count, is_within_round = divmod(attempt_count, len(self._urls))
            delay_s = 0.0 if is_within_round else min(0.05 * 2 ** min(round_count, 6), 2.0) * random.uniform(0.5, 1)
            try:
                all_headers = {**self._headers, **(headers or {})}
                send = partial(
                    self._pool.urlopen, method, url + path, body=body, headers=all_headers, preload_content=False
                )
                with self._send_with_probes(url, send) if len(self._urls) > 1 else send() as response:
                    if response.status < 300:
                        return read_body(response)
                    error: Exception = parse_error(response)
                if response.status not in RETRIED_STATUSES:
                    raise error
                if response.status == 429:
                    # Clients that were refused together must not return together.
                    busy_jitter_s = min(2 * busy_jitter_s, MAX_BUSY_JITTER_S)
                    delay_s = (urllib3.Retry().get_retry_after(response) or 1.0) + random.uniform(0, busy_jitter_s)
            except urllib3.exceptions.HTTPError as cause:
                error = UnavailableError(f"cannot reach coordinator {url}: {cause}")
            self._url_index = (url_index + 1) % len(self._urls)
            if not is_within_round and time.monotonic() + delay_s > deadline:
                raise error
            time.sleep(delay_s)

    def _send_with_probes(self, url: str, send: Callable[[], urllib3.BaseHTTPResponse]) -> urllib3.BaseHTTPResponse:
        """A paused coordinator keeps its connections open, so only a probe tells it from one with a long request."""
        response: Future[urllib3.BaseHTTPResponse] = Future()

        def receive_response() -> None:
            try:
                response.set_result(send())
            except Exception as error:
                response.set_exception(error)

        threading.Thread(target=receive_response, daemon=True).start()
        while not wait([response], PROBE_INTERVAL_S).done:
            # A coordinator that is shutting down refuses the probe, and still answers the request.
            with suppress(urllib3.exceptions.NewConnectionError, urllib3.exceptions.ProtocolError):
                self._pool.urlopen("GET", url + "/healthz", timeout=PROBE_TIMEOUT_S)
        return response.result()


def parse_error(response: urllib3.BaseHTTPResponse) -> ApiError:
    try:
        error = json.loads(response.data)["error"]
        return ApiError(response.status, error["code"], error["message"])
    except (ValueError, KeyError, TypeError):
        return ApiError(response.status, "invalid_response", f"status {response.status} has no fedvar error body")
