"""Archives a cluster with every kind of dataset and result: create_dataset_fixture.py BINARY ARCHIVE.

BINARY is fedvar 0.2, 0.3 or 0.4.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

from deployment import SITE_ADDRESSES, Deployment, call_api, send_request, wait_until

# Each has the same records, under its own sample names.
DATASETS = ["files", "file-summaries", "summary", "trusted"]
SEQUENCE = "".join("ACG" + "".join(random.Random(index).choices("ACGT", k=97)) for index in range(200))
# By name, the samples and the records of each file. W is withdrawn at registration, and V also from the summary.
FILES = {
    "joint": (
        "A B W V",
        [
            "chr1 101 . A G . PASS . GT 0/1 1/1 0/1 0/1",
            "chr1 201 . ACG A . PASS . GT 0/1 ./. 0/0 0/0",
            "chr1 301 . A T . LowQual . GT 0/0 0/1 0/0 0/0",
            "chr1 401 . A G . PASS . GT 0/0 0/0 0/1 0/0",
            "chr1 501 . A G . PASS . GT 0/0 0/0 0/0 0/1",
            "chr1 601 . A G . PASS . DP 30 30 30 30",
            "chr1 701 . A G . PASS . GT:DP 0/0:0 0/0:0 0/1:30 0/0:0",
            "chr2 101 . A C . PASS . GT 0/1 0/0 0/0 0/0",
        ],
    ),
    "genome": (
        "G",
        [
            "chr1 1 . A <NON_REF> . . END=100 GT:DP 0/0:30",
            "chr1 101 . A G,<NON_REF> . PASS . GT:DP 0/1:30",
            "chr1 102 . C <NON_REF> . . END=300 GT:DP 0/0:30",
            "chr1 801 . A <NON_REF> . . END=20000 GT:DP 0/0:30",
        ],
    ),
    "structural": (
        "tumor",
        [
            "chr1 3001 . A <DEL> . PASS SVTYPE=DEL;END=3900 GT 0/1",
            "chr1 5001 . A A[chr1:9001[ . PASS SVTYPE=BND GT 0/1",
            "chr1 9901 . A A[chr2:5001[ . PASS SVTYPE=BND GT 0/1",
        ],
    ),
    "panel": ("P", ["chr1 101 . A G . PASS . GT 0/1"]),
    "sites": ("", ["chr1 1001 . A G . PASS AC=2;AN=10"]),
}
VARIANTS = [f"chr1:{position}:A:G" for position in (101, 401, 501, 601, 701, 1001, 15001)]
VARIANTS += ["chr1:201:ACG:A", "chr1:301:A:T", "chr1:3001:A:<DEL>", "chr2:101:A:C"]
QUERIES = [
    {"kind": "exists", "variant": VARIANTS[0]},
    {"kind": "count", "variant": VARIANTS[0], "include_datasets": True},
    {"kind": "count", "variant": VARIANTS[0], "group_by": ["status"]},
    {"kind": "count", "variant": VARIANTS[0], "people": {"status": ["case"]}},
    {"kind": "count", "variants": [*VARIANTS, "nonsense"]},
    {"kind": "count", "variants": [VARIANTS[0], "chr1:201:ACG:A"], "combine": "all"},
    {"kind": "count", "region": "chr1:1-450"},
    {"kind": "exists", "region": "chr1:7001-7100"},
    {"kind": "exists", "region": "chr2:4901-5100"},
    {"kind": "records", "variants": VARIANTS[:3]},
    {"kind": "records", "region": "chr1"},
    {"kind": "records", "region": "chr1", "limit": 2},
]
# In dataset `gaps`, only the withdrawn person has records between these positions.
GAP = range(100_000, 900_000)


def write_table(path, *lines):
    path.write_text("".join(line.replace(" ", "\t") + "\n" for line in lines))


def write_vcf(path, samples, records, header_lines=()):
    columns = " ".join(["#CHROM POS ID REF ALT QUAL FILTER INFO", *(["FORMAT", *samples] if samples else [])])
    write_table(path, "##fileformat=VCFv4.2", *header_lines, columns, *records)
    subprocess.run(["sh", "-ec", 'bgzip "$0"; tabix "$0.gz"', path], check=True)


def write_dataset(site, name):
    (site / name).mkdir()
    for file_name, (samples, records) in FILES.items():
        write_vcf(site / name / f"{file_name}.vcf", [f"{name}-{sample}" for sample in samples.split()], records)
    rows = [
        [
            path := f"{name}/{file_name}.vcf.gz",
            f"{name}-A" if file_name == "structural" else "",
            "panel.bed" if file_name == "panel" else "",
            f"{path}.fvs" if name == "file-summaries" else "",
        ]
        for file_name in FILES
    ]
    write_table(site / f"{name}.tsv", "path person targets_path summary_path", *map(" ".join, rows))
    people = ["A case no", "B control no", "G case no", "P control no", "V case yes", "W case yes"]
    write_table(site / name / "samples.tsv", "sample status withdrawn", *(f"{name}-{row}" for row in people))


def write_site(site, binary):
    site.mkdir()
    write_table(site / "reference.fa", ">chr1", SEQUENCE, ">chr2", SEQUENCE)
    size = len(SEQUENCE)
    write_table(
        site / "reference.fa.fai", f"chr1 {size} 6 {size} {size + 1}", f"chr2 {size} {size + 13} {size} {size + 1}"
    )
    write_table(site / "panel.bed", "chr1 0 250")
    for name in DATASETS:
        write_dataset(site, name)
    for person in "XYW":
        positions = [position for position in range(250, 1_000_000, 250) if position not in GAP]
        positions = range(250, 1_000_000, 2000) if person == "W" else positions
        write_vcf(
            site / f"{person}.vcf", [person], [f"chr1 {position} . A G . PASS . GT 0/1" for position in positions]
        )
    for count in (1, 2, 3):
        genotypes = " ".join(["0/1"] * count + ["0/0"] * (3 - count))
        write_vcf(site / f"release{count}.vcf", ["R1", "R2", "R3"], [f"chr1 500 . A G . PASS . GT {genotypes}"])
    write_table(site / "gaps.tsv", "X.vcf.gz", "Y.vcf.gz", "W.vcf.gz")
    write_table(site / "gaps-samples.tsv", "sample withdrawn", "X no", "Y no", "W yes")
    write_table(site / "earlier-samples.tsv", "sample withdrawn", "summary-V yes")
    for arguments in [
        *(f"file-summaries/{name}.vcf.gz --reference reference.fa" for name in FILES),
        "--manifest summary.tsv --output summary/versions --reference reference.fa --samples earlier-samples.tsv",
        "--manifest gaps.tsv --output gaps",
    ]:
        subprocess.run([binary, "summarize", *arguments.split()], cwd=site, check=True)
    # An archive keeps only whole seconds, and the ETags depend on these times.
    for path in site.rglob("*"):
        os.utime(path, (1_700_000_000, 1_700_000_000))


def register_catalog():
    call_api("PUT", "/v1/assemblies/test", {"reference_url": f"http://{SITE_ADDRESSES['s1']}/reference.fa"})
    call_api("PUT", "/v1/assemblies/other", {"allow_missing_reference": True})
    for site, address in SITE_ADDRESSES.items():
        limits = {"max_concurrent_reads": 50, "max_read_duration_s": 1, "cache_ttl_s": 0}
        call_api("PUT", f"/v1/sites/{site}", {"url": f"http://{address}/", **limits})
    bodies = {
        name: {
            **({"summary_path": "summary/versions"} if name == "summary" else {"manifest_path": f"{name}.tsv"}),
            "samples_path": f"{name}/samples.tsv",
            "queryable_columns": ["status"],
            "trust_index": name == "trusted",
        }
        for name in DATASETS
    }
    bodies["gaps"] = {"assembly": "other", "summary_path": "gaps", "samples_path": "gaps-samples.tsv"}
    bodies["slow"] = {"assembly": "other", "site": "slow", "files": [{"path": "X.vcf.gz"}]}
    for name, body in bodies.items():
        document = call_api(
            "PUT", f"/v1/datasets/{name}?wait=60", {"site": "s1", "assembly": "test", "whole_genome": True, **body}
        )
        assert document["state"] == "active", document


def submit_query(dataset, query, wait_s=100):
    assembly = "test" if dataset in DATASETS else "other"
    body = {"assembly": assembly, "datasets": [dataset], "timeout_s": 100, **query}
    return send_request("POST", f"/v1/queries?wait={wait_s}", body)[1]


def register_release(carrier_count):
    body = {"site": "s1", "assembly": "other", "files": [{"path": f"release{carrier_count}.vcf.gz"}]}
    assert call_api("PUT", "/v1/datasets/watched?wait=60", body | {"whole_genome": True})["state"] == "active"


def list_events():
    return call_api("GET", "/v1/watch-events")["events"]


def create_watch_with_event():
    register_release(1)
    query = {"kind": "count", "assembly": "other", "datasets": ["watched"], "variant": "chr1:500:A:G"}
    path = "/v1/watches/" + call_api("POST", "/v1/watches", {"query": query, "label": "stored"})["id"]
    wait_until(lambda: call_api("GET", path)["state"] == "active")
    register_release(2)
    wait_until(list_events)
    return {"watch": call_api("GET", path), "events": list_events()}


def submit_waiting_query():
    """Returns the ID of a query that has stored the rows of site s1, and waits for the slow site."""
    query = {"kind": "records", "region": "chr1:500-500", "datasets": ["watched", "slow"], "wait_for_sites": True}
    call_api("PATCH", "/v1/sites/slow", {"paused": True})
    query_id = submit_query("slow", query | {"timeout_s": 604_800}, 3)["id"]
    assert call_api("GET", f"/v1/queries/{query_id}")["interim"]["exists"]
    call_api("PATCH", "/v1/sites/slow", {"paused": False})
    return query_id


def record_responses(deployment):
    deployment.start_all_nodes()
    register_catalog()
    has_watches = send_request("GET", "/v1/watches")[0] == 200
    expected = create_watch_with_event() if has_watches else {}
    queries = {name: QUERIES for name in DATASETS}
    queries["gaps"] = [{"kind": "count", "variants": ["chr1:500:A:G", "chr1:500001:A:G"]}]
    # Version 0.2 refuses `combine`.
    documents = {name: [submit_query(name, query) for query in queries[name]] for name in queries}
    ids = {name: [document["id"] for document in documents[name] if "id" in document] for name in documents}
    deployment.kill_nodes("slow")
    deployment.start_site("slow", latency_ms=20_000)
    slow_query = {"kind": "count", "variant": "chr1:500:A:G", "timeout_s": 600}
    ids["slow"] = [submit_query("slow", slow_query | {"timeout_s": 1})["id"], submit_query("slow", slow_query, 0)["id"]]
    call_api("DELETE", f"/v1/queries/{ids['slow'][-1]}")
    paths = [f"/v1/queries/{query_id}" for name in ids for query_id in ids[name]]
    paths += [f"/v1/queries/{ids['summary'][-1]}/records?cursor=2", "/v1/sites", "/v1/assemblies"]
    responses = {path: call_api("GET", path) for path in paths}
    audit_entries = call_api("GET", "/v1/audit?limit=1000")["entries"]
    deployment.run_command("admin", "backup", deployment.directory / "backup")
    if has_watches:
        expected["waiting_id"] = submit_waiting_query()
    running_id = submit_query("slow", slow_query, 0)["id"]
    return expected | {"ids": ids, "running_id": running_id, "responses": responses, "audit_entries": audit_entries}


def main(binary, archive):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_site(directory / "site", binary)
        with Deployment(binary, directory) as deployment:
            (directory / "expected.json").write_text(json.dumps(record_responses(deployment)))
        script = 'tar -cSJf "$0" --numeric-owner c? site backup expected.json'
        subprocess.run(["sh", "-ec", script, archive], cwd=directory, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
