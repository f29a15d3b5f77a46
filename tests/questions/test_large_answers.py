"""A contig with a million variants, one at every hundredth position."""

import http.client
import re
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pandas
import pytest
from playwright.sync_api import expect
from support.browser import search_target
from support.sample_data import write_dataset

ROW_COUNT = 1_000_000


@pytest.fixture(scope="module", autouse=True)
def large_dataset(service):
    records = [(100 * number, "A", "C", ".", "0/1 0/0") for number in range(1, ROW_COUNT)]
    write_dataset(service.directory / "large.vcf", [*records, (100 * ROW_COUNT, "A", "G", ".", "0/1 1/1")])
    dataset = {"site": "a", "assembly": "large", "files": [{"path": "large.vcf.gz"}]}
    with service.register_temporarily(
        {"assemblies/large": {"allow_missing_reference": True}, "datasets/large": dataset}
    ):
        yield


def test_page_sorts_and_downloads_a_million_rows(page):
    def extend_timeout(route):
        """The file is small, so the query has the default of 10 s, which a busy machine can exceed."""
        body = route.request.post_data_json
        route.continue_(post_data=body and body | {"timeout_s": 600})

    page.route(re.compile(r"/v1/queries(\?|$)"), extend_timeout)
    search_target(page, "chr17", "large")
    records = page.locator("#records")
    expect(records).to_contain_text("Rows 1 to 100 of 1,000,000", timeout=180_000)
    records.get_by_role("button", name="Carriers").click()
    expect(records.locator("tbody tr").first).to_contain_text("chr17:100,000,000 A>G2 / 2")
    with page.expect_download(timeout=180_000) as download:
        page.get_by_role("button", name="TSV", exact=True).click()
    assert len(pandas.read_csv(download.value.path(), sep="\t", comment="#")) == ROW_COUNT


def test_failure_to_load_later_rows_is_shown_at_the_table(page):
    page.route("**/export?*", lambda route: route.abort(), times=1)
    search_target(page, "chr17:0-2Mb", "large")
    expect(page.locator("#records").get_by_role("alert")).to_contain_text("cannot be reached")
    expect(page.locator("#records")).to_contain_text("The table has the first 1,000.")
    page.get_by_role("button", name="Load the rest").click()
    expect(page.locator("#records")).to_contain_text("Rows 1 to 100 of 20,000")


def run_contig_query(client):
    """Returns the query's path. After the default timeout of 10 s, its export would be partial and have no row."""
    return f"/v1/queries/{client.records('chr17', assembly='large', timeout_s=600).id}"


def test_slow_exports_of_one_user_do_not_block_another(service, client):
    path, stop_event = f"{run_contig_query(client)}/export?format=json", threading.Event()
    with ExitStack() as stack:

        def read_response(response):
            """The coordinator closes a connection that accepts no byte for 15 s."""
            while not stop_event.wait(0.1):
                response.read(1 << 17)

        def start_export(token):
            connection = stack.enter_context(closing(http.client.HTTPConnection(service.url.removeprefix("http://"))))
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            response = stack.enter_context(connection.getresponse())
            stack.enter_context(ThreadPoolExecutor(1)).submit(read_response, response)
            stack.callback(stop_event.set)
            return response.status

        assert [start_export(service.token) for _ in range(50)].count(200) == 10
        assert start_export(service.admin_token) == 200
        assert start_export(service.token) == 429


def test_failed_export_resets_an_http_1_0_connection(service, client):
    """An orderly close would tell a proxy that the export is whole."""
    path = run_contig_query(client)
    request = f"GET {path}/export?format=json HTTP/1.0\r\nAuthorization: Bearer {service.admin_token}\r\n\r\n"
    with socket.create_connection(service.url.removeprefix("http://").split(":")) as connection:
        connection.sendall(request.encode())
        assert connection.recv(100).startswith(b"HTTP/1.0 200")
        assert service.send_request("DELETE", f"{path}/records").status < 300
        with pytest.raises(ConnectionResetError):
            while connection.recv(1 << 20):
                pass


def test_command_line_splits_a_list_that_exceeds_the_limit(service, tmp_path):
    (tmp_path / "list.txt").write_text("".join(f"17-{50 * number}-A-C\n" for number in range(1, 260_001)) + "#N/A")
    arguments = ["--assembly", "large", "--variants-file", tmp_path / "list.txt", "-o", tmp_path / "a.parquet"]
    process = service.run_command("count", *arguments)
    assert process.returncode == 0 and "Answered 250000 of 260001 variants" in process.stderr
    frame = pandas.read_parquet(tmp_path / "a.parquet")
    assert list(frame.verdict) == ["absent", "present"] * 130_000 + ["error"]
    assert frame.error.iloc[-1].startswith("row 260001,")
