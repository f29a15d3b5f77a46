"""An OpenID Connect provider on loopback that enforces PKCE and single use of codes and refresh tokens."""

import base64
import hashlib
import json
import secrets
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlencode, urlsplit

import jwt
from cryptography.hazmat.primitives.asymmetric import ec


class ProviderHandler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def send_json(self, body, status=200):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_GET(self):
        provider, url = self.server, urlsplit(self.path)
        if url.path == "/keys":
            return self.send_json({"keys": [jwt.algorithms.ECAlgorithm.to_jwk(provider.key.public_key(), True)]})
        if url.path != "/authorize":
            paths = {"issuer": "", "jwks_uri": "/keys", "token_endpoint": "/token"}
            paths["authorization_endpoint"] = "/authorize"
            return self.send_json({name: provider.url + path for name, path in paths.items()})
        request, code = dict(parse_qsl(url.query)), secrets.token_hex()
        provider.requests[code] = request
        response = {"code": code, "state": request["state"]} | provider.response_overrides
        self.send_response(302)
        self.send_header("Location", f"{request['redirect_uri']}?{urlencode(response)}")
        self.end_headers()

    def do_POST(self):
        provider = self.server
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        request = provider.requests.pop(form.get("code") or form["refresh_token"], None)
        is_valid = request is not None and self.headers["Authorization"] == provider.expected_authorization
        # A client identifies itself exactly once.
        is_valid &= ("client_id" in form) != ("Authorization" in self.headers)
        if is_valid and form["grant_type"] == "authorization_code":
            digest = hashlib.sha256(form["code_verifier"].encode()).digest()
            expected = {"code_challenge": base64.urlsafe_b64encode(digest).decode().rstrip("=")}
            expected |= {"code_challenge_method": "S256", "response_type": "code", "scope": "openid"}
            expected |= {name: form[name] for name in ("client_id", "redirect_uri") if name in form}
            is_valid = expected.items() <= request.items()
        if not is_valid:
            return self.send_json({"error": "invalid_grant"}, 400)
        provider.grant_types.append(form["grant_type"])
        refresh_token = secrets.token_hex()
        provider.requests[refresh_token] = request
        claims = {"iss": provider.url, "sub": "alice", "exp": time.time() + 600, "aud": request["client_id"]}
        id_claims = claims | provider.id_token_claims
        tokens = {"access_token": "opaque", "id_token": jwt.encode(id_claims, provider.signing_key, "ES256")}
        if provider.access_audience:
            tokens["access_token"] = jwt.encode(
                claims | {"aud": provider.access_audience}, provider.signing_key, "ES256"
            )
        self.send_json(tokens | {"refresh_token": refresh_token})


@contextmanager
def start_provider():
    with ThreadingHTTPServer(("127.0.0.1", 0), ProviderHandler) as provider:
        provider.url = f"http://127.0.0.1:{provider.server_port}"
        provider.key = ec.generate_private_key(ec.SECP256R1())
        provider.signing_key = jwt.Key.load(provider.key, "ES256")
        provider.requests, provider.grant_types, provider.response_overrides = {}, [], {}
        provider.id_token_claims = {}
        provider.access_audience = provider.expected_authorization = None
        threading.Thread(target=provider.serve_forever, daemon=True).start()
        yield provider
        provider.shutdown()
