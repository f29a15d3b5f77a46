import json
import os
import shutil
import signal
import time

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from playwright.sync_api import expect
from support.browser import search_target, sign_in
from support.cluster import pause_process, start_cluster, start_coordinator
from support.polling import wait_until
from support.ports import reserve_port


@pytest.mark.parametrize(
    ("algorithm", "generate_key"),
    [
        ("RS256", lambda: rsa.generate_private_key(65537, 2048)),
        ("ES512", lambda: ec.generate_private_key(ec.SECP521R1())),
        ("EdDSA", ed25519.Ed25519PrivateKey.generate),
    ],
)
def test_oidc_token_signs_in(browser, tmp_path, algorithm, generate_key):
    key = generate_key()
    public_key = jwt.get_algorithm_by_name(algorithm).to_jwk(key.public_key(), as_dict=True)
    (tmp_path / "keys.json").write_text(json.dumps({"keys": [public_key | {"alg": algorithm}]}))
    claims = {"iss": "https://login.example.org", "aud": ["account", "fedvar"], "exp": time.time() + 600}
    claims |= {"sub": "alice", "realm_access": {"roles": ["offline_access", "admin"]}}
    options = ["--oidc-issuer", claims["iss"], "--oidc-audience", "fedvar", "--oidc-jwks-file", tmp_path / "keys.json"]
    options += ["--oidc-role-claim", "realm_access.roles"]
    ports = (reserve_port(), reserve_port())
    with start_coordinator(tmp_path, ports, *options), browser.new_page() as page:
        page.goto(f"http://127.0.0.1:{ports[0]}")
        sign_in(page, jwt.encode(claims, jwt.Key.load(generate_key(), algorithm), algorithm))
        expect(page.get_by_role("alert")).to_contain_text("not valid")
        sign_in(page, jwt.encode(claims, jwt.Key.load(key, algorithm), algorithm))
        expect(page.locator("header")).to_contain_text("alice (admin)")


def test_status_recovers_from_a_pause_and_a_restart(browser, tmp_path):
    ports = (reserve_port(), reserve_port())
    with browser.new_page() as page:
        notice = page.locator("#notice")
        with start_coordinator(tmp_path, ports) as coordinator:
            page.goto(f"http://127.0.0.1:{ports[0]}/#view=status&token={(tmp_path / 'token').read_text()}")
            expect(page.locator("h2")).to_have_text("Coordinators (1 of 1 healthy)")
            with pause_process(coordinator.pid):
                expect(notice).to_contain_text("cannot be reached")
            expect(notice).to_have_count(0)
        expect(notice).to_contain_text("cannot be reached")
        with start_coordinator(tmp_path, ports):
            expect(notice).to_have_count(0)


def test_status_opens_without_a_quorum(browser, tmp_path, monkeypatch):
    monitor_token = "m" * 32
    monkeypatch.setenv("FEDVAR_MONITOR_TOKEN", monitor_token)
    with start_cluster(tmp_path) as service:
        stored_token = service.administer("POST", "/v1/tokens", {"user": "on-call", "role": "monitor"})["token"]
        for node in service.nodes[1:3]:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: service.send_request("GET", "/readyz").status == 503)
        for path in ("/v1/identity", "/v1/status", "/metrics", "/metrics/workers"):
            assert service.send_request("GET", path, token=stored_token).status == 503
            assert service.send_request("GET", path, token=monitor_token).status == 200
        assert service.send_request("GET", "/v1/status", token="fedvar_unknown").status == 503
        for token in (service.admin_token, monitor_token):
            with browser.new_page(viewport={"width": 390, "height": 800}) as page:
                page.goto(service.url)
                sign_in(page, token)
                page.get_by_role("link", name="Status").press("Enter")
                expect(page.get_by_role("alert")).to_contain_text("no quorum")
                expect(page.locator("h2").first).to_have_text("Coordinators (0 of 3 healthy)")
                assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_search_recovers_from_a_paused_coordinator(page, service):
    with pause_process(service.nodes[0]["pid"]):
        verdict = search_target(page, "chr17:101:A:G")
        expect(page.locator("#notice")).to_contain_text("cannot be reached")
    expect(verdict).to_contain_text("3 carriers")
    expect(page.locator("#notice")).to_have_count(0)


@pytest.mark.parametrize("has_next_user", [False, True])
def test_back_shows_nothing_of_a_signed_out_user(browser, service, has_next_user):
    options = {"executable_path": shutil.which("chromium"), "ignore_default_args": ["--disable-back-forward-cache"]}
    with browser.browser_type.launch(**options) as caching_browser:
        page = caching_browser.new_page()
        page.goto(f"{service.url}/?first")
        sign_in(page, service.token)
        expect(search_target(page, "chr17:101:A:G")).to_contain_text("3 carriers")
        page.goto(f"{service.url}/?second")
        page.get_by_role("button", name="Sign out").click()
        if has_next_user:
            sign_in(page, service.admin_token)
            expect(page.locator("header")).to_contain_text("(admin)")
        # Playwright's own commands do not reach a page that the cache has restored.
        session = page.context.new_cdp_session(page)
        session.send("Runtime.evaluate", {"expression": "history.back()"})

        def read_text():
            expression = "location.search === '?first' && document.body?.innerText || ''"
            return session.send("Runtime.evaluate", {"expression": expression})["result"]["value"]

        wait_until(lambda: ("(admin)" if has_next_user else "Access token") in read_text(), timeout_s=30)
        assert "3 carriers" not in read_text() and "(researcher)" not in read_text()
