"""Archives a cluster of fedvar 0.4 with watches, events and waiting queries: create_watch_fixture.py BINARY ARCHIVE."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from deployment import SITE_ADDRESSES, Deployment, call_api, wait_until

sys.path.append(str(Path(__file__).parents[1]))
from support import two_transcripts
from support.federation import Federation

# The catalog has the reference's path, which the lock of `Deployment` also protects.
REFERENCE_DIRECTORY = Path("/tmp/fedvar-upgrade-test-reference")
STOP_CODON = f"chr1:{two_transcripts.MAIN_STOP_POSITION}:C:T"
LOSS_OF_FUNCTION = {"filter": {"consequences": ["lof"]}}
WATCHES = {
    "variant": {"variant": STOP_CODON},
    "gene": {"gene": "GENEA", **LOSS_OF_FUNCTION},
    "change": {"variant": "GENEA:c.103C>T"},
    "list": {"variants": [two_transcripts.OTHER_STOP_CHANGE], **LOSS_OF_FUNCTION},
    "deletion": {"variant": two_transcripts.DELETION_AFTER_N},
    "y": {"region": "chrY", "assembly": "GRCh38"},
}


def register_assembly(main_version):
    REFERENCE_DIRECTORY.mkdir(exist_ok=True)
    body = {"reference_url": two_transcripts.write_genome(REFERENCE_DIRECTORY)}
    body["annotation_url"] = two_transcripts.write_annotation(REFERENCE_DIRECTORY, main_version)
    call_api("PUT", "/v1/assemblies/test", body)


def register_dataset(dataset_id, path, site="s1", assembly="test", **fields):
    body = {"site": site, "assembly": assembly, "files": [{"path": path}], "whole_genome": True, **fields}
    assert call_api("PUT", f"/v1/datasets/{dataset_id}?wait=60", body)["state"] == "active"


def register_carriers(count):
    register_dataset("lab", f"lab{count}.vcf.gz")
    register_dataset("sexes", f"sexes{count}.vcf.gz", assembly="GRCh38")


def write_site(directory):
    directory.mkdir()
    for name, count in [("lab", 1), ("lab", 2), ("lab", 3), ("sexes", 1), ("sexes", 2), ("sexes", 3), ("closed", 1)]:
        records = two_transcripts.format_records(count)
        samples = " ".join(f"{name}{index}" for index in range(4))
        Federation(directory, None).write_vcf(
            f"{name}{count}", samples, records[3:] if name == "sexes" else records[:3]
        )
    # An archive keeps only whole seconds, and the ETags depend on these times.
    for path in directory.iterdir():
        os.utime(path, (1_700_000_000, 1_700_000_000))


def store_state(deployment):
    deployment.start_all_nodes()
    register_assembly(1)
    call_api("PUT", "/v1/assemblies/GRCh38", {"allow_missing_reference": True})
    for site, address in SITE_ADDRESSES.items():
        limits = {"max_concurrent_reads": 50, "max_read_duration_s": 1, "cache_ttl_s": 0}
        call_api("PUT", f"/v1/sites/{site}", {"url": f"http://{address}/", **limits})
    register_carriers(1)
    register_dataset("closed", "closed1.vcf.gz", site="slow", max_detail="exists")
    for label, query in WATCHES.items():
        call_api("POST", "/v1/watches", {"query": {"kind": "count", "assembly": "test", **query}, "label": label})
    wait_until(lambda: sum(watch["state"] == "active" for watch in call_api("GET", "/v1/watches")["watches"]) == 4)
    register_carriers(2)
    wait_until(lambda: len(call_api("GET", "/v1/watch-events")["events"]) == 3)
    call_api("PATCH", "/v1/sites/slow", {"paused": True})
    body = {"kind": "count", "assembly": "test", "variant": STOP_CODON, "wait_for_sites": True, "timeout_s": 604_800}
    query_id = call_api("POST", "/v1/queries?wait=3", body)["id"]
    assert call_api("GET", f"/v1/queries/{query_id}")["interim"]["carrier_count"] == 2
    return {"query_id": query_id, "events": call_api("GET", "/v1/watch-events")["events"]}


def main(binary, archive):
    with tempfile.TemporaryDirectory() as directory:
        write_site(Path(directory, "site"))
        with Deployment(binary, Path(directory)) as deployment:
            Path(directory, "expected.json").write_text(json.dumps(store_state(deployment)))
        command = 'tar -cSJf "$0" --numeric-owner c?/ site expected.json'
        subprocess.run(["sh", "-ec", command, archive], cwd=directory, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
