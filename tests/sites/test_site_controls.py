"""A site's cap, byte limits, pause and health, as its steward sees them."""

import os
import signal
import time

import pytest
import urllib3
from support.cluster import pause_process
from support.federation import format_snv, start_federation
from support.mock_site import Site, SiteHandler
from support.polling import poll_condition, wait_until

VARIANT = "chr1:100:A:G"


class GatewayHandler(SiteHandler):
    """Answers 502 for `server.faulty_paths`, lists `bucket/P1.vcf.gz`, and counts its connections."""

    def setup(self):
        self.server.connection_count += 1
        super().setup()

    def do_GET(self):
        if self.path in self.server.faulty_paths:
            return self.send_body(502, b"")
        if "?" not in self.path:
            return super().do_GET()
        keys = "".join(f"<Contents><Key>P1.vcf.gz{suffix}</Key></Contents>" for suffix in ["", ".tbi"])
        self.send_body(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{keys}</ListBucketResult>".encode())


@pytest.fixture
def federation(tmp_path, request):
    with start_federation(tmp_path, "--workers", getattr(request, "param", 1)) as federation:
        yield federation


@pytest.fixture
def gateway(federation):
    """A server for site `b`, which a test registers with `register_gateway`."""
    (federation.directory / "bucket").symlink_to(".")
    with Site(federation.directory, federation.service) as server:
        server.RequestHandlerClass, server.faulty_paths, server.connection_count = GatewayHandler, set(), 0
        yield server


def register_gateway(gateway, **settings):
    body = {"url": f"{gateway.url}bucket/", "ca_file": str(gateway.directory / "server.pem"), "cache_ttl_s": 0}
    gateway.service.register_resource("sites/b", body | {"max_concurrent_reads": 10} | settings)


def get_site_status(federation, site_id="a"):
    return next(site for site in federation.get_status()["sites"] if site["id"] == site_id)


def fetch_health_gauges(service):
    lines = service.send_request("GET", "/metrics/workers", token=service.admin_token).data.decode().splitlines()
    return [line.split()[-1] for line in lines if line.startswith("fedvar_site_healthy")]


@pytest.mark.parametrize("federation", [4], indirect=True)
def test_crash_of_readers_at_small_cap(federation):
    *readers, spare_worker = federation.get_nodes("worker")
    federation.run_command("admin", "worker", "drain", spare_worker["rpc_address"])
    federation.service.administer("PATCH", "/v1/sites/a", {"max_concurrent_reads": 8})
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    wait_until(lambda: get_site_status(federation)["permit_count"] >= 7)
    for reader in readers:
        os.kill(reader["pid"], signal.SIGKILL)
    federation.run_command("admin", "worker", "undrain", spare_worker["rpc_address"])
    assert poll_condition(lambda: federation.run_query(variant=VARIANT, timeout_s=2)["state"] == "complete", 12)


@pytest.mark.parametrize("federation", [3], indirect=True)
def test_file_with_gateway_errors_leaves_other_datasets_complete(federation, gateway):
    register_gateway(gateway)
    for name in ["faulty", "healthy"]:
        federation.add_dataset(federation.write_vcf(name, name, [format_snv(100)]), dataset_id=name, site_id="b")
    gateway.faulty_paths.add("/bucket/faulty.vcf.gz")
    for _ in range(3):
        assert federation.run_query(variant=VARIANT, datasets=["faulty"], timeout_s=5)["state"] == "partial"
        assert federation.run_query(variant=VARIANT, datasets=["healthy"], timeout_s=10)["state"] == "complete"


def test_corrupt_site_is_failing_until_its_data_is_valid(federation):
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    federation.inject_fault("corrupt_body")
    assert federation.run_query(variant=VARIANT)["state"] == "partial"
    assert get_site_status(federation)["health"] == "failing"
    wait_until(lambda: fetch_health_gauges(federation.service) == ["0"])
    headers = {"Content-Type": "application/json"}
    assert urllib3.request("PUT", f"{federation.control_urls['a']}/fault", body="null", headers=headers).status < 300
    assert federation.run_query(variant=VARIANT)["state"] == "complete"
    assert get_site_status(federation)["health"] == "healthy"


def test_rejected_summary_path_leaves_the_site_healthy(federation):
    body = {"site": "a", "assembly": "GRCh38", "summary_path": "mistyped"}
    response = federation.service.send_request("PUT", "/v1/datasets/lab", body, token=federation.service.admin_token)
    assert response.status == 422
    assert "mistyped/latest" in response.data.decode()
    assert "does not exist" not in str(get_site_status(federation))


def test_site_check_opens_a_connection(federation, gateway):
    register_gateway(gateway, max_concurrent_reads=1)
    path = federation.write_vcf("P1", "P1", [format_snv(100)])
    federation.add_dataset(path, site_id="b")
    for _ in range(3):
        connection_count = gateway.connection_count
        (report,) = federation.service.administer("POST", "/v1/sites/b/check", {"path": path})["readers"]
        assert not report.get("problem")
        assert gateway.connection_count > connection_count


def test_listing_is_charged_with_its_size(federation, gateway):
    register_gateway(gateway, max_bytes_per_day=3_000_000)
    federation.write_vcf("P1", "P1", [format_snv(100)])
    for _ in range(3):
        federation.add_dataset("--prefix", "P1", site_id="b")


def test_daily_byte_limit_after_move(federation):
    service, max_byte_count = federation.service, 500_000
    federation.add_dataset(federation.write_vcf("P1", "P1", map(format_snv, range(1, 1500)), compression_level=0))
    (federation.directory / "moved").symlink_to(".")
    url = service.administer("PATCH", "/v1/sites/a", {"max_bytes_per_day": max_byte_count})["url"]
    initial_byte_count = federation.get_counters()["byte_count"]

    def count_bytes():
        return federation.get_counters()["byte_count"] - initial_byte_count

    while count_bytes() < 0.6 * max_byte_count:
        federation.get_result(variant=VARIANT)
    service.register_resource(
        "sites/a",
        {"url": f"{url}moved/", "max_concurrent_reads": 40, "cache_ttl_s": 0, "max_bytes_per_day": max_byte_count},
    )
    wait_until(lambda: "used up" in str(federation.run_query(variant=VARIANT, timeout_s=5)))
    assert count_bytes() <= max_byte_count


def test_worker_that_was_frozen_during_a_pause_purges_its_cache(federation):
    service = federation.service
    service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 3600})
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    for _ in range(4):
        federation.get_result(variant=VARIANT)
    with pause_process(federation.get_nodes("worker")[0]["pid"]):
        service.administer("PATCH", "/v1/sites/a", {"paused": True})
        federation.inject_fault("not_found")
        service.administer("PATCH", "/v1/sites/a", {"paused": False})
    wait_until(lambda: get_site_status(federation)["reader_count"] > 0)
    assert "does not exist" in str(federation.run_query(variant=VARIANT))


def test_check_of_a_move_keeps_its_reservation_for_100_ms_after_the_last_response(federation, gateway):
    request_times = []

    class MissingFileHandler(SiteHandler):
        def do_GET(self):
            request_times.append(time.monotonic())
            self.send_body(404, b"")

    gateway.RequestHandlerClass = MissingFileHandler
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    body = {"url": gateway.url, "max_concurrent_reads": 1, "ca_file": str(federation.directory / "server.pem")}
    response = federation.service.send_request("PUT", "/v1/sites/a", body, token=federation.service.admin_token)
    assert response.status == 409 and time.monotonic() - request_times[-1] >= 0.1, response.data
