"""Every way in which a member can deny access ends the answers under `stale_if_error_s`."""

import signal
import ssl
import time
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

import pytest
from support.cluster import kill_node, restart_node, start_cluster, start_process
from support.federation import format_snv, start_federation
from support.mock_site import Site, SiteHandler
from support.polling import wait_until

KEY_LIFETIME_S = 4


class StatusHandler(SiteHandler):
    """Answers with the server's `store_status` and `issuer_status`, and keeps no connection open."""

    def send_body(self, status, body, headers=()):
        super().send_body(status, body, [*headers, ("Connection", "close")])

    def do_GET(self):
        return self.send_body(self.server.store_status, b"") if self.server.store_status else super().do_GET()

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.issuer_statuses.append(self.server.issuer_status)
        expiry = (datetime.now(UTC) + timedelta(seconds=KEY_LIFETIME_S)).isoformat()
        text = f"<AccessKeyId>id</AccessKeyId><SecretAccessKey>key</SecretAccessKey><Expiration>{expiry}</Expiration>"
        for name in ("Credentials", "AssumeRoleWithWebIdentityResult", "AssumeRoleWithWebIdentityResponse"):
            text = f"<{name}>{text}</{name}>"
        self.send_body(self.server.issuer_status, text.encode() if self.server.issuer_status == 200 else b"")


@pytest.fixture
def site(tmp_path):
    with start_cluster(tmp_path, "--coordinators", 1, "--workers", 1) as service, Site(tmp_path, service) as server:
        server.RequestHandlerClass, server.handle_error = StatusHandler, lambda *_: None
        server.store_status, server.issuer_status, server.issuer_statuses = None, 200, []
        yield server


def start_outage(site, credentials=None):
    site.register_site(credentials)
    settings = {"cache_ttl_s": 2, "stale_if_error_s": 3600, "max_read_duration_s": 1, "max_concurrent_reads": 20}
    site.service.administer("PATCH", "/v1/sites/a", settings)
    site.register_datasets(1)
    for _ in range(3):
        assert site.submit_query()["state"] == "complete"
    site.store_status = 503
    wait_until(lambda: site.submit_query()["stale_sites"])


def check_stale_answers_end(site, restore_outage):
    wait_until(lambda: site.submit_query()["state"] == "partial", 40)
    restore_outage()
    for _ in range(3):
        time.sleep(1)
        assert site.submit_query()["state"] == "partial"


def test_rejected_certificate_ends_stale_answers(site):
    start_outage(site)
    site.socket.context.verify_mode = ssl.CERT_REQUIRED
    check_stale_answers_end(site, lambda: setattr(site.socket.context, "verify_mode", ssl.CERT_NONE))


def test_status_400_ends_stale_answers(site):
    """nginx answers so for a revoked certificate."""
    start_outage(site)
    site.store_status = 400
    check_stale_answers_end(site, lambda: setattr(site, "store_status", 503))


def test_removed_role_ends_stale_answers_and_an_outage_of_sts_does_not(site):
    credentials = {"type": "s3_web_identity", "region": "test", "role_arn": "arn:aws:iam::1:role/reader"}
    start_outage(site, credentials | {"token": site.write_secret("token"), "sts_url": site.url})
    site.issuer_status = 503
    time.sleep(KEY_LIFETIME_S)
    site.issuer_statuses.clear()
    wait_until(lambda: site.issuer_statuses)
    assert site.submit_query()["stale_sites"]
    site.issuer_status = 403
    check_stale_answers_end(site, lambda: setattr(site, "issuer_status", 503))


def test_restarts_forget_no_denial(tmp_path):
    cache_ttl_s = 30
    with start_federation(tmp_path, "--workers", 2) as federation, ExitStack() as stack:
        settings = {"cache_ttl_s": cache_ttl_s, "stale_if_error_s": 3600, "max_read_duration_s": 1}
        federation.service.administer("PATCH", "/v1/sites/a", settings)
        federation.write_table("files.tsv", federation.write_vcf("lab", "P1", [format_snv(100)]))
        federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
        federation.add_dataset("--summary", "summary")

        def wait_until_loaded():
            def is_loaded():
                (site,) = federation.get_status()["sites"]
                return site["reader_count"] == 2 and not site["resident"]["is_loading"]

            time.sleep(3)
            wait_until(is_loaded)

        wait_until_loaded()
        federation.inject_fault("forbidden")
        expiry_time = time.monotonic() + cache_ttl_s
        assert federation.run_query(variant="chr1:100:A:G")["state"] == "partial"
        federation.inject_fault("refuse_connections")
        time.sleep(2)
        (coordinator,), workers = federation.get_nodes("coordinator"), federation.get_nodes("worker")
        kill_node(workers[0], signal.SIGTERM)
        stack.enter_context(start_process(*workers[0]["command"][1:]))
        wait_until_loaded()
        for node in (workers[1], coordinator):
            kill_node(node, signal.SIGTERM)
        stack.enter_context(restart_node(coordinator))
        stack.enter_context(start_process(*workers[1]["command"][1:]))
        time.sleep(max(expiry_time - time.monotonic(), 0) + 5)
        for _ in range(5):
            assert federation.run_query(kind="exists", variant="chr1:100:A:G")["state"] == "partial"
