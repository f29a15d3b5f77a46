"""A cluster of the real version 0.2 is upgraded one node at a time, while users query it."""

import http.client
import itertools
import json
import os
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest
from create_fixture import register_catalog, write_site
from deployment import (
    FIRST_PORT,
    SITE_ADDRESSES,
    WORKER_PORTS,
    Deployment,
    call_api,
    is_ready,
    send_request,
    wait_until,
)
from test_upgrade import BINARY, NEEDS_PREVIOUS_RELEASE, PREVIOUS_BINARY, PREVIOUS_RELEASE, assert_superset

QUERIES_PER_STEP = 40

pytestmark = NEEDS_PREVIOUS_RELEASE


def create_query(number):
    """Returns a request about the records that `write_site` writes, and fields of its result over both sites."""
    record_number = 7 * number + 1
    position, carrier_count = 10 * record_number, 2 * (1 + (record_number % 5 in (1, 2, 4)))
    return [
        ({"kind": "count", "variant": f"chr1:{position}:A:C"}, {"verdict": "present", "carrier_count": carrier_count}),
        ({"kind": "exists", "variant": f"chr1:{position + 3}:A:G"}, {"verdict": "absent"}),
        ({"kind": "count", "region": f"chr1:{position}-{position + 495}"}, {"allele_count": 180, "carrier_count": 4}),
        ({"kind": "records", "region": f"chr1:{position}-{position + 195}"}, {"variant_count": 20}),
    ][number % 4]


def send_with_failover(number, *arguments, **options):
    """Repeats a request at the next coordinator, as the clients do."""
    deadline = time.monotonic() + 120
    for index in itertools.count(number):
        with suppress(OSError, http.client.HTTPException):
            status, body = send_request(*arguments, index=index % 3, **options)
            if status not in (429, 503):
                assert status < 300, body
                return body
        assert time.monotonic() < deadline
        time.sleep(0.05)


def run_query(number, token):
    """Checks the answer, and returns the query's responses by path."""
    request, expected = create_query(number)
    body, headers = {"assembly": "test", "timeout_s": 100, **request}, {"Idempotency-Key": str(uuid.uuid4())}
    document = send_with_failover(number, "POST", "/v1/queries?wait=30", body, token=token, headers=headers)
    path = f"/v1/queries/{document['id']}"
    while document["state"] in ("queued", "running"):
        document = send_with_failover(number, "GET", f"{path}?wait=30", token=token)
    assert_superset(document, {"state": "complete", "result": expected}, str(document))
    responses = {path: document}
    if request["kind"] == "records":
        responses[f"{path}/records"] = send_with_failover(number, "GET", f"{path}/records", token=token)
        assert len(responses[f"{path}/records"]["records"]) == expected["variant_count"]
    return responses


@contextmanager
def run_load(token, responses):
    """Yields a function that waits for `QUERIES_PER_STEP` further responses."""
    numbers, stop_event = itertools.count(), threading.Event()

    def run_queries():
        while not stop_event.wait(0.05):
            responses.update(run_query(next(numbers) % 5000, token))

    def wait_for_queries():
        expected_count = len(responses) + QUERIES_PER_STEP
        wait_until(lambda: len(responses) >= expected_count or any(future.done() for future in futures))

    with ThreadPoolExecutor(3) as executor:
        futures = [executor.submit(run_queries) for _ in range(3)]
        try:
            yield wait_for_queries
        finally:
            stop_event.set()
            for future in futures:
                future.result()


def check_previous_clients(token):
    environment = os.environ | {
        "FEDVAR_URL": f"http://127.0.0.1:{FIRST_PORT + 3}",
        "FEDVAR_TOKEN": token,
        "FEDVAR_ASSEMBLY": "test",
        "PYTHONPATH": str(PREVIOUS_RELEASE / "python"),
    }
    command = [PREVIOUS_BINARY, "query", "count", "chr1:20:A:C", "--format", "json"]
    assert json.loads(subprocess.check_output(command, env=environment))["result"]["carrier_count"] == 4
    program = "import fedvar; print(len(list(fedvar.Client().records('chr1:10-205', assembly='test'))))"
    assert int(subprocess.check_output([sys.executable, "-c", program], env=environment)) == 20


def read_audited_ids():
    query_ids, parameters = [], ""
    while True:
        page = call_api("GET", f"/v1/audit?user=alice{parameters}")
        assert not page.get("gaps")
        query_ids += [entry["query_id"] for entry in page["entries"]]
        if not page.get("next_cursor"):
            return query_ids
        parameters = f"&cursor={page['next_cursor']}"


@pytest.mark.parametrize("order", ["worker worker2 c0 c1 c2", "c2 c1 worker c0 worker2"])
def test_rolling_upgrade_under_load_loses_nothing(tmp_path, order):
    write_site(tmp_path / "site", PREVIOUS_BINARY)
    with Deployment(PREVIOUS_BINARY, tmp_path) as deployment:
        for site in SITE_ADDRESSES:
            deployment.start_site(site)
        deployment.start_coordinators()
        for worker in WORKER_PORTS:
            deployment.start_worker(worker)
        deployment.wait_for_coordinators()
        token, responses = register_catalog(), {}
        deployment.binary = BINARY
        with run_load(token, responses) as wait_for_queries:
            wait_for_queries()
            for name in order.split():
                deployment.restart_node(name)
                wait_until(lambda name=name: is_ready(name))
                wait_for_queries()
        for index, (path, response) in enumerate(responses.items()):
            assert_superset(call_api("GET", path, index=index % 3, token=token), response, path)
        query_ids = [response["id"] for path, response in responses.items() if not path.endswith("/records")]
        assert sorted(read_audited_ids()) == sorted(query_ids)
        check_previous_clients(token)
