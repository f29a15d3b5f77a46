"""The command line, Python and the page send the same entries for each file, and nothing else of it."""

import gzip
import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import fedvar
import pytest
import tomllib
import urllib3
from playwright.sync_api import expect
from support.browser import search_target, send_list, sign_in
from support.paths import REPOSITORY
from support.sample_data import write_reference

CASES = tomllib.loads((REPOSITORY / "tests/lists/cases.toml").read_text())
PRIVATE_TEXTS = ["Smith", "1980", "0/1", "1/1"]
ENCODERS = {
    "utf-8": str.encode,
    "utf-8-sig": lambda text: text.replace("\n", "\r\n").encode("utf-8-sig"),
    "utf-16-le": lambda text: f"\ufeff{text}".encode("utf-16-le"),
    "utf-16-be-gzip": lambda text: gzip.compress(f"\ufeff{text}".encode("utf-16-be")),
}
# A case with `columns` is read without them and with them.
FILES = [
    (name, delimiter, "utf-8", columns)
    for name, case in CASES.items()
    for delimiter in case.get("delimiters", ",")
    for columns in sorted({"", case.get("columns", "")})
] + [
    (name, ",", encoding, "")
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
        self.server.paths.append(self.path)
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
        server.paths = []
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


def parse_roles(columns):
    return dict(pair.split("=") for pair in columns.split(",") if pair)


def query_with_command_line(service, proxy, path, columns=""):
    option = "--regions-file" if path.suffix == ".bed" else "--variants-file"
    options = [option, path, *(["--columns", columns] if columns else [])]
    return service.run_command("count", *options, "--url", proxy.url, "--token", proxy.token).stderr


def query_with_python(proxy, path, columns=""):
    with fedvar.Client(proxy.url, proxy.token) as client:
        try:
            if path.suffix == ".bed":
                client.count(regions=client.read_regions(path, assembly="GRCh38"), assembly="GRCh38")
            else:
                variants = client.read_variants(path, assembly="GRCh38", columns=parse_roles(columns))
                client.count(variants, assembly="GRCh38")
        except fedvar.ApiError as error:
            return error.message
    return ""


def query_with_page(page, proxy, path, columns=""):
    page.goto(proxy.url)
    expect(page.get_by_label("Assembly")).to_have_value("GRCh38")
    page.get_by_label("Or a VCF").set_input_files(path)
    return send_list(page, parse_roles(columns))


@pytest.mark.parametrize(("name", "delimiter", "encoding", "columns"), FILES)
def test_clients_send_only_the_expected_entries(
    service, proxy, proxied_page, tmp_path, name, delimiter, encoding, columns
):
    case = CASES[name]
    field, path = ("regions", tmp_path / "Smith.bed") if case.get("is_bed") else ("variants", tmp_path / "Smith.txt")
    path.write_bytes(ENCODERS[encoding](case["text"].replace(",", delimiter)))
    answers = []
    for client_name, run_query in {
        "command line": lambda: query_with_command_line(service, proxy, path, columns),
        "Python": lambda: query_with_python(proxy, path, columns),
        "page": lambda: query_with_page(proxied_page, proxy, path, columns),
    }.items():
        proxy.exchanges.clear()
        message = run_query()
        if "error" in case and not columns:
            assert case["error"] in message and proxy.exchanges == [], client_name
            continue
        assert proxy.exchanges, (client_name, message)
        for request_path, body, _ in proxy.exchanges:
            assert request_path.startswith("/v1/queries?"), client_name
            assert json.loads(body)[field] == case["entries"], client_name
            assert [text for text in PRIVATE_TEXTS if text in request_path + body] == [], client_name
        # A client repeats a request after a busy response, and the page also asks for the rows of regions.
        document = [response for _, body, response in proxy.exchanges if json.loads(body)["kind"] == "count"][-1]
        if "id" in document:
            document = service.send_request("GET", f"/v1/queries/{document['id']}?wait=60", token=proxy.token).json()
        result = document.get("result", {})
        entries = result.get("variants", [result])
        answers.append([(entry.get("verdict", "error"), entry.get("carrier_count")) for entry in entries])
        assert answers[-1] == answers[0], client_name
    assert [text for text in ("Smith", "SMITH") if text in str(proxy.paths)] == []
    if "verdicts" in case and answers:
        assert [verdict for verdict, _ in answers[0]] == case["verdicts"]


@pytest.mark.parametrize("damage", ["none", "truncated", "flipped_bit", "missing_last_block", "truncated_header"])
def test_only_an_intact_compressed_file_is_answered(service, proxy, proxied_page, tmp_path, damage):
    content = b"17-101-A-C\n" + b"# A comment\n" * 10_000 + b"17-101-A-G\n"
    blocks = subprocess.run(["bgzip"], input=content, capture_output=True, check=True).stdout
    block_size = int.from_bytes(blocks[16:18], "little") + 1
    contents = {
        "none": blocks,
        "truncated": gzip.compress(content)[:-100],
        "flipped_bit": gzip.compress(content, 0).replace(b"A-G", b"A-C"),
        "missing_last_block": blocks[:block_size],
        "truncated_header": blocks[: block_size + 7],
    }
    path = tmp_path / "list.gz"
    path.write_bytes(contents[damage])
    proxy.exchanges.clear()
    query_with_command_line(service, proxy, path)
    query_with_python(proxy, path)
    query_with_page(proxied_page, proxy, path)
    expected = [["17-101-A-C", "17-101-A-G"]] * 3 if damage == "none" else []
    assert [json.loads(body)["variants"] for _, body, _ in proxy.exchanges] == expected


def test_page_shows_the_roles_before_it_sends_a_table(proxy, proxied_page, tmp_path):
    page, path = proxied_page, tmp_path / "list.csv"
    path.write_text("Patient,Variant,rsID\nSmith,17-101-A-G,rs12\n")
    page.goto(proxy.url)
    proxy.exchanges.clear()
    page.get_by_label("Or a VCF").set_input_files(path)
    expect(page.locator("#columns option:checked")).to_have_text(["Not sent", *["Variant, in any notation"] * 2])
    expect(page.locator("#columns pre")).to_have_text("17-101-A-G ALSO=rs12")
    assert proxy.exchanges == []
    assert "1 error" in send_list(page).lower()
    page.get_by_text("Columns of list.csv").click()
    assert "1 present" in send_list(page, {"rsID": "ignore"}).lower()


def test_coordinator_parses_a_list_with_columns(service):
    url = f"{service.url}/v1/lists?kind=variants&columns=Specimen%3Dignore"
    body, headers = "Specimen,Result\n22-1045-A-T,ABC1 c.7A>G", {"Authorization": f"Bearer {service.token}"}
    assert urllib3.request("POST", url, body=body, headers=headers).json() == {"variants": ["ABC1 c.7A>G"]}


def test_page_does_not_mark_an_allele_without_a_call_as_uncarried(proxy, proxied_page, tmp_path):
    (tmp_path / "list.vcf").write_text("17 101 . A G . . . GT ./.\n17 102 . C T . . . GT 0/0\n".replace(" ", "\t"))
    query_with_page(proxied_page, proxy, tmp_path / "list.vcf")
    expect(proxied_page.locator("#list tr", has_text="not carried")).to_contain_text("chr17:102:C:T")


def test_titles_apply_to_every_row_of_a_long_list(client, tmp_path):
    (tmp_path / "list.csv").write_text("CHROM,POS (hg19),ALT,REF\n" + "17,500,G,GCA\n" * 200_001)
    assert set(client.read_variants(tmp_path / "list.csv")) == {"17-500-GCA-G (GRCh37)"}


def test_page_attributes_rows_and_pasted_text_to_their_own_list(page):
    page.get_by_text("Paste several variants").click()
    for text, state in [("Variant\n17-101-A-G\n17-101-C-G", "1 present, 1 error"), ("17-101-A-C", "1 absent")]:
        page.get_by_label("Pasted variants").fill(text)
        page.get_by_role("button", name="Answer the list").click()
        expect(page.locator("#verdict h2 .state")).to_have_text(state)
    page.go_back()
    expect(page.locator("#list")).to_contain_text("Row 3,")
    expect(page.get_by_label("Pasted variants")).to_have_value("Variant\n17-101-A-G\n17-101-C-G")
    # Another tab lacks these notes.
    page.evaluate("for (const key in {...sessionStorage}) if (key.endsWith(':upload')) delete sessionStorage[key]")
    page.reload()
    expect(page.locator("#list")).to_contain_text("Entry 2,")


@pytest.mark.parametrize("reference_length", [16_569, 16_571])
def test_mitochondrial_row_is_answered_only_on_its_own_sequence(service, tmp_path, reference_length):
    name = f"mt{reference_length}"
    template = "##fileformat=VCFv4.2\n##contig=<ID=chrM,length={}>\n"
    template += "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT P1\nchrM 3243 . A G . PASS . GT 1\n".replace(" ", "\t")
    (service.directory / f"{name}.vcf").write_text(template.format(reference_length))
    subprocess.run(["bgzip", service.directory / f"{name}.vcf"], check=True)
    subprocess.run(["tabix", service.directory / f"{name}.vcf.gz"], check=True)
    (service.directory / "mt.bed").write_text("chrM\t0\t16569\n")
    resources = {
        f"assemblies/{name}": {
            "reference_url": write_reference(service.directory / f"{name}.fa", "chrM", "A" * reference_length)
        },
        f"datasets/{name}": {
            "site": "a",
            "assembly": name,
            "files": [{"path": f"{name}.vcf.gz"}],
            "targets_path": "mt.bed",
        },
    }
    with service.register_temporarily(resources):
        for length in (16_569, 16_571):
            (tmp_path / "list.vcf").write_text(template.format(length))
            arguments = ["--assembly", name, "--variants-file", tmp_path / "list.vcf", "--format", "json"]
            [entry] = json.loads(service.run_command("exists", *arguments).stdout)["result"]["variants"]
            assert entry.get("verdict", "error") == ("present" if length == reference_length else "error")


def test_repeated_filter_field_is_united_or_refused(service):
    def run_command(*conditions):
        options = [f"--filter={condition}" for condition in conditions]
        return service.run_command("exists", "chr17:100-102", "--format", "json", *options)

    process = run_command("variant_types=SNV", "variant_types=INDEL")
    assert json.loads(process.stdout)["result"]["verdict"] == "present"
    assert "min_length both 1 and 5" in run_command("min_length=1", "min_length=5").stderr


@pytest.mark.parametrize("row_count", [1, 2])
def test_page_parses_rows_that_are_pasted_as_a_target(proxy, proxied_page, row_count):
    proxied_page.goto(proxy.url)
    proxied_page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    proxied_page.evaluate("text => navigator.clipboard.writeText(text)", "Smith\t17-101-A-G\t0/1\n" * row_count)
    proxy.exchanges.clear()
    for key in ("Control+V", "Enter"):
        proxied_page.get_by_label("Variant, region or gene").press(key)
    send_list(proxied_page)
    [(_, body, _)] = proxy.exchanges
    assert "Smith" not in body and json.loads(body)["variants"] == ["17-101-A-G"] * row_count


def test_python_names_each_row_of_a_repeated_invalid_entry(client, tmp_path):
    (tmp_path / "list.txt").write_text("17-101-C-G\n17-101-A-G\n17-101-C-G\n")
    entries = client.count(client.read_variants(tmp_path / "list.txt"), assembly="GRCh38")["variants"]
    assert [entry["error"]["message"].split(",")[0] for entry in entries[::2]] == ["row 1", "row 3"]


@pytest.mark.parametrize(
    ("text", "field"),
    [
        ("Jane Smith 1980-02-01 17-101-A-G", "variants"),
        ("Smith NM_000001.2:c.7A>G", "variants"),
        ("1980-02-01 17-101-A-G", "variants"),
        ("Smith chr17:100-200", None),
        ("Jane Smith", None),
        ("Abc1 c.7A>G", "target"),
        ("ABC1 NM_000001.2:c.7A>G", "target"),
        ("ABC1 p.Thr3Ala", "target"),
        ("BRAF V600E", "target"),
        ("17 101 . A G (hg38)", "target"),
        ("chr17:0.1-0.2 kb", "target"),
        ("ABC1 GRCh38", "target"),
    ],
)
def test_page_sends_typed_words_only_if_they_can_be_a_target(proxy, proxied_page, text, field):
    proxied_page.goto(proxy.url)
    proxy.exchanges.clear()
    search_target(proxied_page, text)
    send_list(proxied_page)
    bodies = [body for _, body, _ in proxy.exchanges]
    assert [private_text for private_text in PRIVATE_TEXTS if private_text in str(bodies)] == []
    assert field in json.loads(bodies[0]) if field else bodies == []
