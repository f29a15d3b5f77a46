"""An erased site's data leaves every file of every coordinator, also that of waiting queries and watches."""

import random
from pathlib import Path

from support.federation import format_snv, start_federation
from support.polling import wait_until
from support.recoveries import begin_recovery
from support.stored_bytes import read_contents

ALLELE = "A" + "".join(random.Random(1).choices("ACGT", k=60))
EVENT_MARKER = b"previous_carrier_count"


def list_files_with(federation, marker):
    paths = (path for node in federation.get_nodes("coordinator") for path in Path(node["data_directory"]).rglob("*"))
    return [path for path, content in read_contents(paths).items() if marker in content]


def register_carriers(federation, genotypes):
    records = [format_snv(100, genotypes), f"chr1 200 . A {ALLELE} . PASS . GT 0/1 0/0"]
    federation.add_dataset(federation.write_vcf(genotypes.replace("/", "").replace(" ", ""), "P1 P2", records))


def list_events(federation):
    return federation.service.administer("GET", "/v1/watch-events", None)["events"]


def create_event(federation):
    register_carriers(federation, "0/1 0/0")
    body = {"query": {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G"}}
    path = "/v1/watches/" + federation.service.administer("POST", "/v1/watches", body)["id"]
    wait_until(lambda: federation.service.administer("GET", path, None)["state"] == "active")
    register_carriers(federation, "0/1 0/1")
    wait_until(lambda: list_events(federation))


def remove_site(federation):
    federation.run_command("dataset", "remove", "lab")
    federation.run_command("admin", "site", "remove", "a")


def erase_site(federation):
    federation.run_command("admin", "site", "erase-results", "a")
    wait_until(lambda: not federation.get_status()["storage"]["erasing_sites"])


def test_rows_of_a_waiting_query_and_events_leave_the_ledger(tmp_path):
    with start_federation(tmp_path, "--coordinators", 3) as federation, federation.start_site("b"):
        federation.add_dataset(federation.write_vcf("other", "Q1", [format_snv(100)]), dataset_id="other", site_id="b")
        create_event(federation)
        federation.run_command("admin", "site", "pause", "b")
        body = {"kind": "records", "assembly": "GRCh38", "region": "chr1:1-500", "wait_for_sites": True}
        assert federation.service.send_request("POST", "/v1/queries?wait=0", body | {"timeout_s": 86_400}).status == 202
        for marker in (ALLELE.encode(), EVENT_MARKER):
            wait_until(
                lambda marker=marker: any("ledger" in path.parts for path in list_files_with(federation, marker))
            )
        remove_site(federation)
        erase_site(federation)
        assert list_files_with(federation, ALLELE.encode()) + list_files_with(federation, EVENT_MARKER) == []


def test_events_of_a_restored_catalog_can_be_erased(tmp_path):
    with start_federation(tmp_path) as federation:
        create_event(federation)
        remove_site(federation)
        with begin_recovery(federation) as restored:
            assert list_events(restored)
            erase_site(restored)
            assert list_events(restored) + list_files_with(restored, EVENT_MARKER) == []
