"""Tokens that open only some routes, or none."""

import time

import jwt
import urllib3
from support.cluster import start_coordinator
from support.federation import format_snv
from support.identity_provider import start_provider
from support.polling import wait_until
from support.ports import reserve_port

MATCH_PATH = "/vlm/match?assemblyId=GRCh38&referenceName=1&start=100&referenceBases=A&alternateBases=G"


def send_request(port, path, provider, method="GET", **claims):
    claims = {"iss": provider.url, "aud": "fedvar", "sub": "node", "exp": time.time() + 600} | claims
    headers = {"Authorization": f"Bearer {jwt.encode(claims, provider.signing_key, 'ES256')}"}
    return urllib3.request(method, f"http://127.0.0.1:{port}{path}", headers=headers, retries=False)


def test_logout_token_is_no_bearer_token(tmp_path):
    ports = [reserve_port(), reserve_port()]
    with (
        start_provider() as provider,
        start_coordinator(tmp_path, ports, "--oidc-issuer", provider.url, "--oidc-audience", "fedvar"),
    ):
        wait_until(lambda: send_request(ports[0], "/v1/identity", provider).status == 200)
        events = {"http://schemas.openid.net/event/backchannel-logout": {}}
        assert send_request(ports[0], "/v1/identity", provider, events=events).status == 401


def test_token_of_another_network_only_matches_variants(tmp_path):
    ports = [reserve_port(), reserve_port()]
    with start_provider() as institution, start_provider() as network:
        options = ["--oidc-issuer", institution.url, "--oidc-audience", "fedvar"]
        with start_coordinator(tmp_path, ports, *options, "--vlm-issuer", network.url, "--vlm-audience", "fedvar"):
            wait_until(lambda: send_request(ports[0], "/v1/identity", institution).status == 200)
            for provider in (institution, network):
                assert b"not registered" in send_request(ports[0], MATCH_PATH, provider).data
            for method, path in [("POST", "/v1/queries"), ("GET", "/v1/datasets"), ("GET", "/beacon/v2/g_variants")]:
                assert send_request(ports[0], path, network, method).status == 401
            assert send_request(ports[0], MATCH_PATH, network, exp=time.time() - 100).status == 401
            assert send_request(ports[0], MATCH_PATH, institution, iss=network.url).status == 401


def test_monitor_reads_no_path_in_the_status(federation):
    federation.add_dataset(federation.write_vcf("MRN0012345", "P1", [format_snv(100)]))
    (federation.directory / "MRN0012345.vcf.gz").unlink()
    assert federation.run_query(variant="chr1:100:A:G")["state"] == "partial"
    assert "MRN0012345" in federation.get_status()["sites"][0]["error"]
    token = federation.service.administer("POST", "/v1/tokens", {"user": "prometheus", "role": "monitor"})["token"]
    (site,) = federation.service.send_request("GET", "/v1/status", token=token).json()["sites"]
    assert site["error"].startswith("file (withheld) does not exist")
