"""Secrets, keys and validators that change while the service runs."""

import json
import os
import signal
import ssl
import subprocess
import threading
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import jwt
import pytest
import urllib3
from conftest import find_free_port, start_cluster, start_coordinator, wait_until, write_dataset
from cryptography.hazmat.primitives.asymmetric import ec

QUERY = {"kind": "count", "assembly": "test", "variant": "chr17:101:A:G", "timeout_s": 50}


def create_certificate(directory, *wrapper):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout server.key -out server.pem"
    arguments = [*wrapper, *command.split(), "-subj", "/CN=site", "-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run(arguments, cwd=directory, check=True, capture_output=True)
    return directory / "server.pem", directory / "server.key"


class SiteHandler(BaseHTTPRequestHandler):
    """Serves ranges of the files in `server.directory`, and temporary keys as STS does."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def send_body(self, status, body, headers=()):
        self.send_response(status)
        for name, value in [("Content-Length", len(body)), *headers]:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        self.server.authorizations.append(self.headers["Authorization"])
        self.server.response_event.wait()
        content = (self.server.directory / self.path[1:]).read_bytes()
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        headers = [("Content-Range", f"bytes {first}-{last}/{len(content)}"), ("ETag", self.server.etag)]
        self.send_body(206, content[first : last + 1], headers)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        expiry = (datetime.now(UTC) + timedelta(hours=1)).isoformat()
        text = f"<AccessKeyId>id</AccessKeyId><SecretAccessKey>key</SecretAccessKey><Expiration>{expiry}</Expiration>"
        for name in ("Credentials", "AssumeRoleWithWebIdentityResult", "AssumeRoleWithWebIdentityResponse"):
            text = f"<{name}>{text}</{name}>"
        self.send_body(*((200, text.encode()) if self.server.issues_keys else (503, b"")))


class Site(ThreadingHTTPServer):
    def __init__(self, directory, service):
        super().__init__(("127.0.0.1", 0), SiteHandler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*create_certificate(directory))
        self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.directory, self.service, self.url = directory, service, f"https://127.0.0.1:{self.server_port}/"
        self.authorizations, self.etag, self.issues_keys, self.response_event = [], '"1"', True, threading.Event()
        self.response_event.set()

    def write_secret(self, name):
        (self.directory / name).write_text(name)
        return {"file": str(self.directory / name)}

    def register_site(self, credentials):
        body = {"url": self.url, "max_concurrent_reads": 1, "cache_ttl_s": 0, "credentials": credentials}
        self.service.register_resource("sites/a", body | {"ca_file": str(self.directory / "server.pem")})

    def register_datasets(self, dataset_count):
        self.service.register_resource("assemblies/test", {"allow_missing_reference": True})
        for index in range(dataset_count):
            write_dataset(self.directory / f"{index}.vcf", [(101, "A", "G", ".", "0/1")])
            body = {"site": "a", "assembly": "test", "whole_genome": True, "files": [{"path": f"{index}.vcf.gz"}]}
            self.service.register_resource(f"datasets/d{index}", body)

    def submit_query(self, wait_s=55):
        return self.service.send_request("POST", f"/v1/queries?wait={wait_s}", QUERY).json()

    def reload_with_invalid_files(self):
        for node in self.service.nodes:
            if node["role"] == "worker":
                os.kill(node["pid"], signal.SIGHUP)

        def has_failed():
            text = self.service.send_request("GET", "/metrics/workers", token=self.service.admin_token).data.decode()
            return any(line.startswith("fedvar_reload_successful") and line.endswith(" 0") for line in text.split("\n"))

        wait_until(has_failed, 30)


@pytest.fixture
def site(tmp_path):
    with start_cluster(tmp_path) as service, Site(tmp_path, service) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.response_event.set()
        server.shutdown()


def test_queued_reads_use_the_replaced_credentials(site):
    site.register_site({"type": "bearer", "token": site.write_secret("old")})
    site.register_datasets(4)
    site.response_event.clear()
    site.authorizations.clear()
    path = f"/v1/queries/{site.submit_query(wait_s=1)['id']}?wait=55"
    wait_until(lambda: site.authorizations)
    site.register_site({"type": "bearer", "token": site.write_secret("new")})
    site.response_event.set()
    assert site.service.send_request("GET", path).json()["state"] == "complete"
    assert set(site.authorizations[1:]) == {"Bearer new"}


def test_reload_of_an_invalid_secret_keeps_the_working_one(site):
    site.register_site({"type": "bearer", "token": site.write_secret("token")})
    site.register_datasets(1)
    (site.directory / "token").write_text("")
    site.reload_with_invalid_files()
    assert site.submit_query()["state"] == "complete"


def test_keys_come_from_a_private_authority_and_outlast_its_outage(site):
    credentials = {"type": "s3_web_identity", "region": "test", "role_arn": "arn:aws:iam::1:role/reader"}
    site.register_site(credentials | {"token": site.write_secret("token"), "sts_url": site.url})
    site.register_datasets(1)
    site.issues_keys = False
    site.service.administer("PATCH", "/v1/sites/a", {"contact": "steward@example.org"})
    site.reload_with_invalid_files()
    assert site.submit_query()["state"] == "complete"


def test_secret_of_a_site_goes_to_a_proxy_only_with_force(site):
    secret = site.write_secret("token")
    site.register_site({"type": "bearer", "token": secret})
    proxy = {"url": f"http://127.0.0.1:{site.server_port}", "credentials": secret}
    body = {"url": site.url, "max_concurrent_reads": 1, "paused": True, "proxy": proxy}
    response = site.service.send_request("PUT", "/v1/sites/a", body, site.service.admin_token)
    assert (response.status, b"credential_in_use" in response.data) == (409, True)
    site.service.register_resource("sites/a", body | {"force": True})


def test_etag_that_becomes_strong_is_no_change(site):
    site.etag = 'W/"1"'
    site.register_site(None)
    site.register_datasets(1)
    for etag, expected_state in [('"1"', "complete"), ('"2"', "partial")]:
        site.etag = etag
        assert site.submit_query()["state"] == expected_state


def test_coordinator_refuses_an_expired_https_certificate(tmp_path):
    certificate_path, key_path = create_certificate(tmp_path, "faketime", "-f", "-100d")
    options = ["--tls-certificate", certificate_path, "--tls-key", key_path]
    with start_coordinator(tmp_path, [find_free_port(), find_free_port()], *options) as process:
        assert process.wait(30) == 1


def test_empty_key_set_withdraws_the_provider_key(tmp_path):
    key, path, ports = ec.generate_private_key(ec.SECP256R1()), tmp_path / "keys", [find_free_port(), find_free_port()]
    path.write_text(json.dumps({"keys": [jwt.algorithms.ECAlgorithm.to_jwk(key.public_key(), as_dict=True)]}))
    url = f"http://127.0.0.1:{ports[0]}"
    claims = {"iss": url, "aud": "fedvar", "sub": "user", "exp": datetime.now(UTC) + timedelta(hours=1)}
    headers = {"Authorization": f"Bearer {jwt.encode(claims, jwt.Key.load(key, 'ES256'))}"}

    def fetch_status():
        return urllib3.request("GET", f"{url}/v1/identity", headers=headers, retries=False).status

    options = ["--oidc-issuer", url, "--oidc-audience", "fedvar", "--oidc-jwks-file", path]
    with start_coordinator(tmp_path, ports, *options) as process:
        wait_until(lambda: fetch_status() == 200)
        path.write_text('{"keys": []}')
        process.send_signal(signal.SIGHUP)
        wait_until(lambda: fetch_status() == 401, 30)
