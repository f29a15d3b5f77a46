"""Runs a release, and archives its directories, a backup and its responses: create_fixture.py BINARY ARCHIVE."""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from deployment import SITE_ADDRESSES, Deployment, call_api, send_request, wait_until

QUERIES = [
    {"kind": "exists", "variant": "chr1:11:A:G"},
    {"kind": "count", "variant": "chr1:20:A:C", "include_datasets": True},
    {"kind": "count", "region": "chr1:1-5000"},
    {"kind": "records", "variants": ["chr1:10:A:C", "chr1:15:A:C", "nonsense"]},
    {"kind": "records", "region": "chr1:1-900"},
    {"kind": "records", "region": "chr1", "limit": 3},
]


def write_site(directory, binary):
    directory.mkdir()
    lines = ["##fileformat=VCFv4.2", "##contig=<ID=chr1>", '##FORMAT=<ID=GT,Number=1,Type=String,Description="">']
    lines.append("#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT A B".replace(" ", "\t"))
    for number in range(1, 40_001):
        alternate, call = "ACC" if number % 7 == 0 else "C", ["0/0", "0/1", "1/1", "./.", "1"][number % 5]
        lines.append(f"chr1 {10 * number} . A {alternate} . PASS . GT 0/1 {call}".replace(" ", "\t"))
    (directory / "a.vcf").write_text("\n".join(lines) + "\n")
    subprocess.run("bgzip a.vcf && tabix a.vcf.gz", shell=True, cwd=directory, check=True)
    subprocess.run([binary, "summarize", "a.vcf.gz", "-o", "a.fvs"], cwd=directory, check=True)
    # An archive keeps only whole seconds, and the ETags depend on these times.
    for path in directory.iterdir():
        os.utime(path, (1_700_000_000, 1_700_000_000))


def register_catalog():
    call_api("PUT", "/v1/assemblies/test", {"allow_missing_reference": True})
    for site, address in SITE_ADDRESSES.items():
        limits = {"max_concurrent_reads": 50, "max_read_duration_s": 1, "cache_ttl_s": 0}
        call_api("PUT", f"/v1/sites/{site}", {"url": f"http://{address}/", **limits})
        file = {"path": "a.vcf.gz", "summary_path": "a.fvs" if site == "s1" else None}
        dataset = {"site": site, "assembly": "test", "files": [file]}
        assert call_api("PUT", f"/v1/datasets/{site}", dataset)["state"] == "active"
    return call_api("POST", "/v1/tokens", {"user": "alice", "expires_in_s": 3650 * 86400})["token"]


def submit_query(query, wait_s=30, **options):
    body = {"assembly": "test", "sites": ["s1"], **query}
    return call_api("POST", f"/v1/queries?wait={wait_s}", body, **options)["id"]


def record_responses(deployment):
    for site in SITE_ADDRESSES:
        deployment.start_site(site)
    deployment.start_coordinators("--retention-s=2")
    deployment.start_worker()
    deployment.wait_for_coordinators()
    token = register_catalog()
    expired_id = submit_query(QUERIES[0])
    wait_until(lambda: send_request("GET", f"/v1/queries/{expired_id}")[0] == 410)
    deployment.kill_nodes("c0", "c1", "c2", "slow")
    deployment.start_coordinators()
    deployment.start_site("slow", latency_ms=20_000)
    deployment.wait_for_coordinators()
    time.sleep(3)
    # This state lacks the later entries of its log, as after a power loss, so that the upgrade has to apply them.
    subprocess.run("cp -a --sparse=always c0/ledger/state-* .", shell=True, cwd=deployment.directory, check=True)
    ids = [submit_query(query, token=token, headers={"Idempotency-Key": str(key)}) for key, query in enumerate(QUERIES)]
    # The third coordinator misses the later queries and their chunks.
    deployment.kill_nodes("c2")
    time.sleep(3)
    slow_query = {"kind": "count", "region": "chr1:1-100", "sites": ["s1", "slow"], "timeout_s": 600}
    ids += [submit_query(QUERIES[-1]), submit_query({**slow_query, "timeout_s": 1}), submit_query(slow_query, 0)]
    call_api("DELETE", f"/v1/queries/{ids[-1]}")
    running_id = submit_query(slow_query, 0)
    paths = [f"/v1/queries/{query_id}" for query_id in ids]
    paths += [
        f"/v1/queries/{query_id}/records?cursor={cursor}&limit=500"
        for query_id in ids[5:7]
        for cursor in (3, 14_000, 39_900)
    ]
    paths += ["/v1/sites/s1/audit", f"/v1/sites/s1/audit?cursor={ids[3]}", "/v1/sites/slow/audit"]
    paths += ["/v1/sites", "/v1/datasets", "/v1/assemblies", "/v1/tokens"]
    (deployment.directory / "backup").write_bytes(call_api("GET", "/v1/backup"))
    responses = {path: call_api("GET", path) for path in paths}
    return {"token": token, "ids": ids, "expired_id": expired_id, "running_id": running_id, "responses": responses}


def main(binary, archive):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_site(directory / "site", binary)
        with Deployment(binary, directory) as deployment:
            (directory / "expected.json").write_text(json.dumps(record_responses(deployment)))
        script = (
            'rm -r c0/ledger/state-*; mv state-* c0/ledger; tar -cSJf "$0" --numeric-owner c? site backup expected.json'
        )
        subprocess.run(["sh", "-ec", script, archive], cwd=directory, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
