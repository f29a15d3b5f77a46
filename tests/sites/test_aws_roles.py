"""The workers' own AWS roles, from a mock of their services on loopback."""

import json
import threading
from datetime import UTC, datetime, timedelta
from http.server import ThreadingHTTPServer
from pathlib import Path

import pytest
from support.cluster import start_cluster
from support.mock_site import Site, SiteHandler

ROLES_PATH = "/latest/meta-data/iam/security-credentials/"


class RoleHandler(SiteHandler):
    def do_PUT(self):
        self.send_body(200, b"session")

    def do_GET(self):
        self.server.paths.append(self.path)
        if self.path == ROLES_PATH:
            return self.send_body(200, b"reader")
        is_instance = (self.path, self.headers["x-aws-ec2-metadata-token"]) == (f"{ROLES_PATH}reader", "session")
        if not is_instance and (self.path, self.headers["Authorization"]) != ("/container", "pod-token"):
            return self.send_body(401, b"")
        expiry = (datetime.now(UTC) + timedelta(hours=1)).isoformat()
        key_id = "instance" if is_instance else "container"
        keys = {"AccessKeyId": key_id, "SecretAccessKey": "key", "Token": "token", "Expiration": expiry}
        self.send_body(200, json.dumps(keys).encode())


@pytest.mark.parametrize("role", ["instance", "container"])
def test_role_is_used_only_when_configured(tmp_path, monkeypatch, role):
    with ThreadingHTTPServer(("127.0.0.1", 0), RoleHandler) as mock:
        mock.paths, url = [], f"http://127.0.0.1:{mock.server_port}"
        threading.Thread(target=mock.serve_forever, daemon=True).start()
        (tmp_path / "pod-token").write_text("pod-token\n")
        monkeypatch.delenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", raising=False)
        monkeypatch.setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", url)
        monkeypatch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", f"{url}/container")
        monkeypatch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", str(tmp_path / "pod-token"))
        with start_cluster(tmp_path) as service, Site(tmp_path, service) as site:
            # Without the variable, a worker would call the real address of the service.
            for node in service.nodes:
                assert f"SERVICE_ENDPOINT={url}".encode() in Path(f"/proc/{node['pid']}/environ").read_bytes()
            site.register_site(None)
            site.register_datasets(1)
            assert mock.paths == []
            site.register_site({"type": f"s3_{role}_role", "region": "test"})
            assert site.submit_query()["state"] == "complete"
            assert f"Credential={role}/" in site.authorizations[-1]
            assert "x-amz-security-token" in site.authorizations[-1]
        mock.shutdown()
