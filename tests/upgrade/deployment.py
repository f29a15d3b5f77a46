"""Three coordinators, a worker and two sites, on the addresses that the stored cluster has."""

import json
import subprocess
import time
import urllib.error
import urllib.request

ADMIN_TOKEN = "admin-token-of-the-upgrade-test"
# Below the ports that `fedvar cluster up` chooses.
FIRST_PORT = 9410
PEERS = ",".join(f"127.0.0.1:{FIRST_PORT + index}" for index in range(3))
SITE_ADDRESSES = {"s1": f"127.0.0.1:{FIRST_PORT + 7}", "slow": f"127.0.0.1:{FIRST_PORT + 8}"}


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


def is_ready(index):
    try:
        return send_request("GET", "/readyz", index=index)[0] == 200
    except OSError:
        return False


class Deployment:
    def __init__(self, binary, directory):
        self.binary, self.directory, self.processes = binary, directory, {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_nodes(*self.processes)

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
        wait_until(lambda: all(is_ready(index) for index in range(3)))

    def start_worker(self):
        addresses = ("--listen", f"127.0.0.1:{FIRST_PORT + 6}", "--coordinators", PEERS)
        self.start_node("worker", "worker", "--data-directory", "worker", "--runtime-threads", "2", *addresses)

    def start_site(self, name, latency_ms=0):
        latencies = ("--latency-median-ms", str(latency_ms), "--latency-p99-ms", str(latency_ms))
        self.start_node(name, "site", "--directory", "site", "--listen", SITE_ADDRESSES[name], *latencies)
