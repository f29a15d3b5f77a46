"""Three coordinators, up to two workers and two sites, on the addresses that the stored cluster has."""

import fcntl
import json
import os
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

ADMIN_TOKEN = "admin-token-of-the-upgrade-test"
# Below the ports that `fedvar cluster up` chooses.
FIRST_PORT = 9410
PEERS = ",".join(f"127.0.0.1:{FIRST_PORT + index}" for index in range(3))
SITE_ADDRESSES = {"s1": f"127.0.0.1:{FIRST_PORT + 7}", "slow": f"127.0.0.1:{FIRST_PORT + 8}"}
WORKER_PORTS = {"worker": FIRST_PORT + 6, "worker2": FIRST_PORT + 9}
HTTP_PORTS = {f"c{index}": FIRST_PORT + 3 + index for index in range(3)}
HTTP_PORTS |= {"worker": FIRST_PORT + 10, "worker2": FIRST_PORT + 11}


def wait_until(condition, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def send_request(method, path, body=None, index=0, token=ADMIN_TOKEN, headers=None):
    """Returns the status and the body, which is parsed if it is JSON."""
    content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token}", **(headers or {})}
    url = f"http://127.0.0.1:{FIRST_PORT + 3 + index}{path}"
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, content, headers, method=method), timeout=120)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        is_json = response.headers.get_content_type() == "application/json"
        return response.status, json.load(response) if is_json else response.read()


def call_api(*arguments, **options):
    status, body = send_request(*arguments, **options)
    assert status < 300, (arguments[:2], body)
    return body


def is_ready(name):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{HTTP_PORTS[name]}/readyz", timeout=120):
            return True
    except OSError:
        return False


class Deployment:
    def __init__(self, binary, directory):
        self.binary, self.directory, self.processes = binary, directory, {}

    def __enter__(self):
        # The ports are stored in the directories, so concurrent runs must take turns, whatever their TMPDIR is.
        self.lock_file = Path("/tmp/fedvar-upgrade-test.lock").open("w")
        fcntl.flock(self.lock_file, fcntl.LOCK_EX)
        return self

    def __exit__(self, *_):
        self.kill_nodes(*self.processes)
        self.lock_file.close()

    def start_node(self, name, *arguments):
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.binary, *arguments], cwd=self.directory, stdout=log, stderr=log
            )

    def kill_nodes(self, *names):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def restart_node(self, name):
        """Stops a node cleanly, and starts it with the same arguments on `self.binary`."""
        process = self.processes[name]
        process.terminate()
        assert process.wait(120) == 0
        self.start_node(name, *process.args[1:])

    def start_coordinators(self, *arguments):
        (self.directory / "admin-token").write_text(ADMIN_TOKEN)
        for index in range(3):
            self.start_node(
                f"c{index}",
                *("coordinator", "--data-directory", f"c{index}", "--peers", PEERS),
                *("--rpc-listen", f"127.0.0.1:{FIRST_PORT + index}", "--listen", f"127.0.0.1:{FIRST_PORT + 3 + index}"),
                *("--admin-token-file", "admin-token", "--runtime-threads", "2", *arguments),
            )

    def wait_for_coordinators(self):
        def is_node_ready(name):
            assert self.processes[name].poll() is None, (self.directory / f"{name}.log").read_text()
            return is_ready(name)

        wait_until(lambda: all(is_node_ready(f"c{index}") for index in range(3)))

    def start_worker(self, name="worker"):
        addresses = ("--listen", f"127.0.0.1:{WORKER_PORTS[name]}", "--coordinators", PEERS)
        addresses += ("--probe-listen", f"127.0.0.1:{HTTP_PORTS[name]}")
        self.start_node(name, "worker", "--data-directory", name, "--runtime-threads", "2", *addresses)

    def start_site(self, name, latency_ms=0):
        latencies = ("--latency-median-ms", str(latency_ms), "--latency-p99-ms", str(latency_ms))
        self.start_node(name, "site", "--directory", "site", "--listen", SITE_ADDRESSES[name], *latencies)

    def start_all_nodes(self):
        for site in SITE_ADDRESSES:
            self.start_site(site)
        self.start_coordinators()
        self.start_worker()
        self.wait_for_coordinators()

    def run_command(self, *arguments, expected_status=0):
        """Runs the binary as an admin in the sites' directory."""
        environment = os.environ | {"FEDVAR_URL": f"http://127.0.0.1:{HTTP_PORTS['c0']}", "FEDVAR_TOKEN": ADMIN_TOKEN}
        process = subprocess.run(
            [self.binary, *arguments], cwd=self.directory / "site", env=environment, capture_output=True, text=True
        )
        assert process.returncode == expected_status, process.stdout + process.stderr
        return process
