"""The audit record, the listing, the response and the quota of a stored query."""

import json
import random
import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import fedvar
import pytest
from support.cluster import kill_node, restart_node
from support.federation import format_snv, start_federation
from support.mock_site import Site, SiteHandler
from support.polling import wait_until


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(position) for position in range(1, 500)]))
        yield federation


def start_request(service, method, path, body=None):
    connection = HTTPConnection(urlsplit(service.url).netloc)
    connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {service.token}"})
    return closing(connection)


def test_query_of_a_disconnected_client_has_an_audit_record(federation):
    service = federation.service
    federation.inject_fault("hang")
    request = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G", "timeout_s": 60}
    with start_request(service, "POST", "/v1/queries?wait=60", request):
        wait_until(lambda: federation.get_counters()["fault_count"] > 0)
    wait_until(lambda: service.administer("GET", "/v1/sites/a/audit", None)["entries"])


def test_query_of_a_crashed_coordinator_has_an_audit_record(federation):
    service, (coordinator,) = federation.service, federation.get_nodes("coordinator")
    federation.inject_fault("hang")
    request = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G", "timeout_s": 60}
    with start_request(service, "POST", "/v1/queries?wait=60", request):
        wait_until(lambda: federation.get_counters()["fault_count"] > 0)
        kill_node(coordinator)
    with restart_node(coordinator):
        wait_until(lambda: service.send_request("GET", "/v1/queries").status == 200)
        assert service.administer("GET", "/v1/sites/a/audit", None)["entries"]


def test_listing_of_large_queries_has_pages(federation):
    service = federation.service
    variants = [f"chr1:{position}:A:A{'C' * 5000}" for position in range(1, 1400)]
    ids = [federation.run_query(kind="exists", variants=variants)["id"] for _ in range(12)][::-1]
    page = service.send_request("GET", "/v1/queries").json()
    assert len(page["queries"]) < len(ids) and page["next_cursor"]
    assert [query["id"] for query in fedvar.Client(service.url, service.token).list_queries(11)] == ids[:11]
    listing = json.loads(service.run_command("--recent", "--format", "json").stdout)
    assert [query["id"] for query in listing["queries"]] == ids


def test_submission_is_answered_during_a_large_download(federation):
    service = federation.service
    request = {"kind": "count", "assembly": "GRCh38", "variants": [f"chr1:{index}:A:G" for index in range(1, 250_001)]}
    path = "/v1/queries/" + service.send_request("POST", "/v1/queries?wait=0", request).json()["id"]
    with start_request(service, "GET", f"{path}?wait=600") as connection:
        download = connection.getresponse()
        assert download.status == 200
        document = federation.run_query(kind="records", region="chr1:1-1000")
        assert document["state"] == "complete"
        assert service.send_request("GET", f"/v1/queries/{document['id']}").status == 429


def test_quota_after_crash_of_executor(tmp_path):
    generator = random.Random(1)
    insertions = ("".join(generator.choices("ACGT", k=900)) for _ in range(12_000))
    records = [f"chr1 {200 * index + 1} . A A{bases} . PASS . GT 0/1" for index, bases in enumerate(insertions)]

    class StallingHandler(SiteHandler):
        is_enabled = False

        def do_GET(self):
            return self.rfile.read() if self.is_enabled and "chr2" in self.path else super().do_GET()

    with (
        start_federation(tmp_path, "--tuning", "query.row_buffer_kib=64") as federation,
        Site(tmp_path, federation.service) as site,
        ExitStack() as stack,
    ):
        site.RequestHandlerClass = StallingHandler
        service, (coordinator,) = federation.service, federation.get_nodes("coordinator")
        body = {"url": site.url, "max_concurrent_reads": 40, "cache_ttl_s": 0, "ca_file": str(tmp_path / "server.pem")}
        service.register_resource("sites/b", body)
        federation.write_vcf("chr1", "P1", records, compression_level=1)
        federation.write_vcf("chr2", "P1", [format_snv(50, contig="chr2")])
        federation.add_dataset("chr1.vcf.gz", "chr2.vcf.gz", site_id="b")

        def get_stored_byte_count():
            return federation.get_status()["storage"]["byte_count"]

        request = {"kind": "records", "assembly": "GRCh38", "regions": ["chr1", "chr2"], "timeout_s": 600}
        # The crash must follow the first stored rows, and precede the query's end.
        process = None
        for _ in range(20):
            StallingHandler.is_enabled = False
            path = "/v1/queries/" + service.send_request("POST", "/v1/queries?wait=0", request).json()["id"]
            while get_stored_byte_count() < 200_000:
                time.sleep(0.001)
            if process:
                process.kill()
                process.wait()
            else:
                kill_node(coordinator)
            StallingHandler.is_enabled = True
            process = stack.enter_context(restart_node(coordinator))
            wait_until(lambda path=path: service.send_request("GET", path).status in (200, 202))
            if service.send_request("GET", path).json()["state"] == "running":
                break
            assert service.send_request("DELETE", f"{path}/records").status == 204
        else:
            pytest.fail("each query ended before the crash")
        wait_until(lambda: service.send_request("DELETE", path).status == 200)
        wait_until(lambda: get_stored_byte_count() < 100_000)
