"""Archives directories in which version 0.2 appended to rewritten copies: create_damaged_fixture.py BINARY ARCHIVE."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from create_fixture import QUERIES, register_catalog, submit_query, write_site
from deployment import SITE_ADDRESSES, Deployment, call_api, send_request, wait_until


def record_queries(responses):
    """Returns the path of the first query."""
    paths = [f"/v1/queries/{submit_query(query)}" for query in QUERIES[:5]]
    responses.update({path: call_api("GET", path) for path in paths})
    return paths[0]


def is_undecodable(path):
    try:
        return "cannot decode" in str(send_request("GET", path))
    except OSError:
        return False


def damage_segments(deployment):
    for site in SITE_ADDRESSES:
        deployment.start_site(site)
    deployment.start_coordinators()
    deployment.start_worker()
    deployment.wait_for_coordinators()
    register_catalog()
    responses = {}
    shrunk_path = record_queries(responses)
    erased_id = submit_query({**QUERIES[2], "sites": ["slow"]})
    for path in ["/v1/datasets/slow", "/v1/sites/slow", "/v1/sites/slow/results"]:
        # At the first coordinator, the audit event would end the segment before its rewrite.
        call_api("DELETE", path, index=1)
    wait_until(lambda: call_api("GET", "/v1/status")["storage"]["pending_rewrite_segment_count"] == 0)
    # The first batch is written after the list of erased ranges.
    repaired_path = record_queries(responses)
    for file in list(deployment.directory.glob("c?/results/" + "?" * 16)):
        content = file.read_bytes()
        if bytes.fromhex(Path(repaired_path).name[:32]) in content:
            file.write_bytes(bytes([content[0] ^ 1]) + content[1:])
            wait_until(lambda file=file: not file.exists())
    # The first batch overwrites the empty list of the repaired copies.
    record_queries(responses)
    deployment.kill_nodes("c0", "c1", "c2")
    deployment.start_coordinators()
    wait_until(lambda: is_undecodable(shrunk_path) and is_undecodable(repaired_path))
    return {"erased_id": erased_id, "responses": responses}


def main(binary, archive):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_site(directory / "site", binary)
        with Deployment(binary, directory) as deployment:
            (directory / "expected.json").write_text(json.dumps(damage_segments(deployment)))
        members = ["c0", "c1", "c2", "expected.json"]
        subprocess.run(["tar", "-cSJf", archive, "--numeric-owner", *members], cwd=directory, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
