"""Archives the cluster of 0.1 after fedvar 0.2 has purged its log: create_purged_fixture.py BINARY ARCHIVE."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

from deployment import Deployment, call_api, wait_until


def read_log_size(index):
    return float(re.search(rb"^fedvar_ledger_log_bytes (.+)", call_api("GET", "/metrics", index=index), re.M)[1])


def purge_log(deployment):
    deployment.start_coordinators("--retained-log-kib", "1")
    deployment.wait_for_coordinators()
    wait_until(lambda: not call_api("GET", "/v1/status")["storage"]["is_importing"])
    for index in range(30):
        call_api("PATCH", "/v1/sites/s1", {"description": str(index) * 50})
    wait_until(lambda: all(read_log_size(index) < 2048 for index in range(3)))


def main(binary, archive):
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["tar", "-C", directory, "-xf", Path(__file__).with_name("cluster-0.1.tar.xz")], check=True)
        with Deployment(binary, Path(directory)) as deployment:
            purge_log(deployment)
        subprocess.run(["sh", "-ec", 'tar -cSJf "$0" --numeric-owner c?/', archive], cwd=directory, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
