"""The command line, Python and the page send the same entries for each file, and nothing else of it."""

import gzip
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import fedvar
import pytest
import tomllib
import urllib3
from browser import sign_in
from conftest import REPOSITORY
from playwright.sync_api import expect

CASES = tomllib.loads((REPOSITORY / "tests/lists/cases.toml").read_text())
PRIVATE_TEXTS = ["Smith", "1980", "0/1", "1/1"]
ENCODERS = {
    "utf-8": str.encode,
    "utf-8-sig": lambda text: text.replace("\n", "\r\n").encode("utf-8-sig"),
    "utf-16-le": lambda text: f"\ufeff{text}".encode("utf-16-le"),
    "utf-16-be-gzip": lambda text: gzip.compress(f"\ufeff{text}".encode("utf-16-be")),
}
FILES = [(name, delimiter, "utf-8") for name, case in CASES.items() for delimiter in case.get("delimiters", ",")] + [
    (name, ",", encoding)
    for name in ("patient_after_protein", "vcf_with_irregular_header", "bed_with_grouped_digits")
    for encoding in list(ENCODERS)[1:]
]


class RecordingHandler(BaseHTTPRequestHandler):
    """Forwards each request, and records the path, the body and the response of those with a body."""

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {**self.headers, "Accept-Encoding": "identity"}
        url = self.server.upstream_url + self.path
        response = urllib3.request(self.command, url, body=body, headers=headers, retries=False, timeout=120)
        if self.command == "POST":
            self.server.exchanges.append((self.path, body.decode(errors="replace"), response.json()))
        self.send_response(response.status)
        self.send_header("Content-Type", response.headers.get("Content-Type", ""))
        self.send_header("Content-Length", len(response.data))
        self.end_headers()
        self.wfile.write(response.data)

    do_GET = do_POST = forward_request

    def log_message(self, *arguments):
        pass


@pytest.fixture(scope="module")
def proxy(service):
    with ThreadingHTTPServer(("127.0.0.1", 0), RecordingHandler) as server:
        server.url, server.upstream_url, server.exchanges = f"http://127.0.0.1:{server.server_port}", service.url, []
        server.token = service.administer("POST", "/v1/tokens", {"user": "clinician"})["token"]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def proxied_page(browser, proxy):
    with browser.new_page() as page:
        page.goto(proxy.url)
        sign_in(page, proxy.token)
        expect(page.get_by_label("Assembly")).to_have_value("GRCh38")
        yield page


def query_with_command_line(service, proxy, path):
    option = "--regions-file" if path.suffix == ".bed" else "--variants-file"
    return service.run_command("count", option, path, "--url", proxy.url, "--token", proxy.token).stderr


def query_with_python(proxy, path):
    with fedvar.Client(proxy.url, proxy.token) as client:
        try:
            if path.suffix == ".bed":
                client.count(regions=client.read_regions(path, assembly="GRCh38"), assembly="GRCh38")
            else:
                client.count(client.read_variants(path, assembly="GRCh38"), assembly="GRCh38")
        except fedvar.ApiError as error:
            return error.message
    return ""


def query_with_page(page, proxy, path):
    page.goto(proxy.url)
    expect(page.get_by_label("Assembly")).to_have_value("GRCh38")
    page.get_by_label("Or a VCF").set_input_files(path)
    return page.locator("#verdict, .error-message").first.inner_text()


@pytest.mark.parametrize(("name", "delimiter", "encoding"), FILES)
def test_clients_send_only_the_expected_entries(service, proxy, proxied_page, tmp_path, name, delimiter, encoding):
    case = CASES[name]
    field, path = ("regions", tmp_path / "Smith.bed") if case.get("is_bed") else ("variants", tmp_path / "Smith.txt")
    path.write_bytes(ENCODERS[encoding](case["text"].replace(",", delimiter)))
    answers = []
    for client_name, run_query in {
        "command line": lambda: query_with_command_line(service, proxy, path),
        "Python": lambda: query_with_python(proxy, path),
        "page": lambda: query_with_page(proxied_page, proxy, path),
    }.items():
        proxy.exchanges.clear()
        message = run_query()
        if "error" in case:
            assert case["error"] in message and proxy.exchanges == [], client_name
            continue
        assert proxy.exchanges, (client_name, message)
        for request_path, body, _ in proxy.exchanges:
            assert request_path.startswith("/v1/queries?"), client_name
            assert json.loads(body)[field] == case["entries"], client_name
            assert [text for text in PRIVATE_TEXTS if text in request_path + body] == [], client_name
        document = proxy.exchanges[0][2]
        if "id" in document:
            document = service.send_request("GET", f"/v1/queries/{document['id']}?wait=60", token=proxy.token).json()
        result = document.get("result", {})
        entries = result.get("variants", [result])
        answers.append([(entry.get("verdict", "error"), entry.get("carrier_count")) for entry in entries])
        assert answers[-1] == answers[0], client_name
    if "verdicts" in case:
        assert [verdict for verdict, _ in answers[0]] == case["verdicts"]


def test_truncated_gzip_file_is_not_answered(service, proxy, proxied_page, tmp_path):
    path = tmp_path / "list.gz"
    path.write_bytes(gzip.compress("".join(f"17-{position}-A-C\n" for position in range(1, 999, 4)).encode())[:-100])
    proxy.exchanges.clear()
    assert "cannot read" in query_with_command_line(service, proxy, path)
    assert "cannot read" in query_with_python(proxy, path)
    assert "unexpected EOF" in query_with_page(proxied_page, proxy, path)
    assert proxy.exchanges == []


def test_titles_apply_to_every_row_of_a_long_list(client, tmp_path):
    (tmp_path / "list.csv").write_text("CHROM,POS (hg19),ALT,REF\n" + "17,500,G,GCA\n" * 200_001)
    assert set(client.read_variants(tmp_path / "list.csv")) == {"17-500-GCA-G (GRCh37)"}
