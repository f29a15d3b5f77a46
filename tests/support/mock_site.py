"""An HTTPS site whose validators, refusals and delays a test controls."""

import os
import signal
import ssl
import subprocess
import threading
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.polling import wait_until
from support.sample_data import write_dataset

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
        self.server.paths.append(self.path)
        if self.path in self.server.forbidden_paths:
            return self.send_body(403, b"")
        content = (self.server.directory / self.path[1:]).read_bytes()
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        headers = [
            ("Content-Range", f"bytes {first}-{last}/{len(content)}"),
            ("ETag", self.server.etags.get(self.path, self.server.etag)),
        ]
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
        self.paths, self.etags, self.forbidden_paths = [], {}, set()
        self.response_event.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self):
        self.response_event.set()
        self.shutdown()
        super().server_close()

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
