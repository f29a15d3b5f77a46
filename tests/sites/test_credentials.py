"""Secrets, keys and validators that change while the service runs."""

import json
import signal
from datetime import UTC, datetime, timedelta

import jwt
import pytest
import urllib3
from cryptography.hazmat.primitives.asymmetric import ec
from support.cluster import start_cluster, start_coordinator
from support.mock_site import Site, create_certificate
from support.polling import wait_until
from support.ports import reserve_port


@pytest.fixture
def site(tmp_path):
    with start_cluster(tmp_path) as service, Site(tmp_path, service) as server:
        yield server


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
    with start_coordinator(tmp_path, [reserve_port(), reserve_port()], *options) as process:
        assert process.wait(30) == 1


def test_empty_key_set_withdraws_the_provider_key(tmp_path):
    key, path, ports = ec.generate_private_key(ec.SECP256R1()), tmp_path / "keys", [reserve_port(), reserve_port()]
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
