"""Waits for a condition."""

import time


def wait_until(condition, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def poll_condition(condition, timeout_s):
    """Returns whether `condition` became true within `timeout_s`. Its exceptions propagate."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True
