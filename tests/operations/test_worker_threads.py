"""The threads that `--tuning` gives a worker, and their priorities."""

import os
from contextlib import suppress
from pathlib import Path

import pytest
from support.federation import start_federation
from support.polling import poll_condition

DEFAULT_POLICIES = {
    "decode-batch": {os.SCHED_BATCH},
    "decode-scan": {os.SCHED_BATCH, os.SCHED_IDLE},
    "scan": {os.SCHED_BATCH},
}


def read_thread_policies(process_id):
    """Returns the scheduling policies of the threads with each name of `DEFAULT_POLICIES`."""
    policies = {name: set() for name in DEFAULT_POLICIES}
    for path in Path(f"/proc/{process_id}/task").iterdir():
        # An idle thread of tokio's blocking pool can exit.
        with suppress(FileNotFoundError, ProcessLookupError):
            if (name := (path / "comm").read_text().strip()) in policies:
                policies[name].add(os.sched_getscheduler(int(path.name)))
    return policies


@pytest.mark.parametrize(
    ("assignment", "changed_policies"),
    [
        ("worker.scan_niceness=20", {}),
        ("worker.scan_niceness=10", {"decode-scan": {os.SCHED_BATCH}}),
        ("worker.reserves_decode_threads=false", {"decode-batch": set(), "decode-scan": set()}),
        ("worker.reserves_network_threads=false", {"scan": set()}),
    ],
)
def test_thread_policies(tmp_path, assignment, changed_policies):
    with start_federation(tmp_path, "--tuning", assignment) as federation:
        process_id, expected = federation.get_nodes("worker")[0]["pid"], DEFAULT_POLICIES | changed_policies
        poll_condition(lambda: read_thread_policies(process_id) == expected, 60)
        assert read_thread_policies(process_id) == expected
