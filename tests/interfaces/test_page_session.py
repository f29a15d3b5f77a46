import base64
import json
import subprocess
import time

from browser import pause_process, sign_in
from conftest import find_free_port, start_coordinator
from playwright.sync_api import expect


def encode_base64(content):
    return base64.urlsafe_b64encode(content).rstrip(b"=").decode()


def run_openssl(*arguments, content=None):
    return subprocess.run(["openssl", *arguments], input=content, capture_output=True, check=True).stdout


def test_oidc_token_signs_in(browser, tmp_path):
    run_openssl("genrsa", "-out", tmp_path / "key.pem", "2048")
    modulus = run_openssl("rsa", "-in", tmp_path / "key.pem", "-noout", "-modulus").decode().split("=")[1]
    key = {"kty": "RSA", "kid": "k", "alg": "RS256", "e": "AQAB", "n": encode_base64(bytes.fromhex(modulus))}
    (tmp_path / "keys.json").write_text(json.dumps({"keys": [key]}))
    claims = {"iss": "https://login.example.org", "aud": "fedvar", "sub": "alice", "exp": int(time.time()) + 600}
    payload = ".".join(encode_base64(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "k"}, claims))
    signature = run_openssl("dgst", "-sha256", "-sign", tmp_path / "key.pem", content=payload.encode())
    options = ["--oidc-issuer", claims["iss"], "--oidc-audience", "fedvar", "--oidc-jwks-file", tmp_path / "keys.json"]
    ports = (find_free_port(), find_free_port())
    with start_coordinator(tmp_path, ports, *options), browser.new_page() as page:
        page.goto(f"http://127.0.0.1:{ports[0]}")
        sign_in(page, f"{payload}.{encode_base64(signature)}")
        expect(page.locator("header")).to_contain_text("alice (researcher)")


def test_status_recovers_from_a_pause_and_a_restart(browser, tmp_path):
    ports = (find_free_port(), find_free_port())
    with browser.new_page() as page:
        notice = page.locator("#notice")
        with start_coordinator(tmp_path, ports) as coordinator:
            page.goto(f"http://127.0.0.1:{ports[0]}/#view=status&token={(tmp_path / 'token').read_text()}")
            expect(page.locator("h2")).to_have_text("Coordinators (1 of 1 healthy)")
            with pause_process(coordinator):
                expect(notice).to_contain_text("cannot be reached")
            expect(notice).to_have_count(0)
        expect(notice).to_contain_text("cannot be reached")
        with start_coordinator(tmp_path, ports):
            expect(notice).to_have_count(0)
