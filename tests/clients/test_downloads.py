"""Downloads are whole or fail, and clients leave a coordinator that stops sending."""

import json
import multiprocessing
import os
import subprocess
import time

import fedvar
import pytest
import urllib3
from playwright.sync_api import expect
from support.browser import search_target, sign_in
from support.paths import BINARY
from support.proxy import disturb_once, stall_body, start_proxy, truncate_body, truncate_head


@pytest.fixture(scope="module")
def export(service):
    """The ID of a record list, and its TSV export."""
    query_id = service.run_query(kind="records", region="chr17")["id"]
    return query_id, service.send_request("GET", f"/v1/queries/{query_id}/export?format=tsv").data


def read_command_output(service, url, *arguments):
    environment = os.environ | {"FEDVAR_URL": url, "FEDVAR_TOKEN": service.admin_token}
    return subprocess.check_output([BINARY, *arguments], env=environment, timeout=50)


def test_command_line_repeats_a_truncated_export(service, export, tmp_path):
    query_id, expected = export
    with start_proxy(service.url, "/export", disturb_once(truncate_body)) as url:
        read_command_output(service, url, "query", "--id", query_id, "--output", tmp_path / "a.tsv")
    assert (tmp_path / "a.tsv").read_bytes() == expected
    with start_proxy(service.url, "/export", disturb_once(truncate_body)) as url:
        assert read_command_output(service, url, "query", "--id", query_id, "--format", "tsv") == expected


def test_command_line_repeats_a_truncated_audit_export(service, tmp_path):
    token = service.administer("POST", "/v1/tokens", {"user": "audited"})["token"]
    request = {"kind": "exists", "assembly": "GRCh38", "region": "chr17"}
    query_ids = {service.send_request("POST", "/v1/queries?wait=60", request, token).json()["id"] for _ in range(4)}
    with start_proxy(service.url, "/export", disturb_once(truncate_body)) as url:
        read_command_output(service, url, "admin", "audit", "--user", "audited", "--export", tmp_path / "log")
    assert {json.loads(line)["query_id"] for line in (tmp_path / "log").read_text().splitlines()} == query_ids


@pytest.mark.parametrize("truncate_response", [truncate_head, truncate_body])
def test_python_never_saves_a_truncated_export(service, export, tmp_path, truncate_response):
    query_id, expected = export
    with start_proxy(service.url, "/export", truncate_response) as url, pytest.raises(fedvar.UnavailableError):
        fedvar.Client(url, service.token, retry_timeout_s=0).get_result(query_id).save(tmp_path / "a.tsv")
    assert list(tmp_path.iterdir()) == []
    with start_proxy(service.url, "/export", disturb_once(truncate_response)) as url:
        fedvar.Client(url, service.token).get_result(query_id).save(tmp_path / "a.tsv")
    assert (tmp_path / "a.tsv").read_bytes() == expected


def test_python_repeats_a_query_whose_head_is_truncated(service):
    with start_proxy(service.url, "POST", disturb_once(truncate_head)) as url:
        assert fedvar.Client(url, service.token).count("chr17:101:A:G", assembly="GRCh38").carrier_count == 3


def test_page_never_saves_a_truncated_export(browser, service):
    with start_proxy(service.url, "/export", disturb_once(truncate_body)) as url, browser.new_page() as page:
        page.goto(url)
        sign_in(page, service.token)
        search_target(page, "chr17")
        page.get_by_role("button", name="JSON", exact=True).click()
        expect(page.get_by_role("alert")).to_contain_text("interrupted")
        with page.expect_download() as download:
            page.get_by_role("button", name="JSON", exact=True).click()
        assert len(json.loads(download.value.path().read_text())["result"]["records"]) == 255


def test_page_repeats_a_query_whose_body_stalls(browser, service):
    with start_proxy(service.url, "POST", disturb_once(stall_body)) as url, browser.new_page() as page:
        page.goto(url)
        sign_in(page, service.token)
        expect(search_target(page, "chr17:101:A:G")).to_contain_text("3 carriers")


@pytest.fixture
def pausing_urls(service):
    """Two coordinators. The first that serves an export stops in its middle, and answers nothing afterwards."""
    paused_indexes = []

    def start_coordinator_proxy(index):
        def send_response(connection, response):
            if index in paused_indexes:
                connection.recv(1)
            elif b"attachment" in response and not paused_indexes:
                paused_indexes.append(index)
                stall_body(connection, response)
            else:
                connection.sendall(response)

        return start_proxy(service.url, "", send_response)

    with start_coordinator_proxy(0) as first_url, start_coordinator_proxy(1) as second_url:
        yield f"{first_url},{second_url}"
    assert paused_indexes


def test_command_line_leaves_a_paused_download(service, export, pausing_urls):
    query_id, expected = export
    assert read_command_output(service, pausing_urls, "query", "--id", query_id, "--format", "tsv") == expected


def test_python_leaves_a_paused_download(service, export, pausing_urls, tmp_path, monkeypatch):
    query_id, expected = export
    monkeypatch.setattr(fedvar.transport, "READ_TIMEOUT_S", 50)
    start_time = time.monotonic()
    fedvar.Client(pausing_urls, service.token).get_result(query_id).save(tmp_path / "a.tsv")
    assert time.monotonic() - start_time < fedvar.transport.READ_TIMEOUT_S
    assert (tmp_path / "a.tsv").read_bytes() == expected


def test_command_line_receives_an_answer_over_a_slow_link(service):
    def send_slowly(connection, response):
        connection.sendall(response[:-12])
        for byte in response[-12:]:
            time.sleep(1)
            connection.sendall(bytes([byte]))

    arguments = ["query", "count", "chr17:101:A:G", "--assembly", "GRCh38", "--format", "json"]
    with start_proxy(service.url, "POST", send_slowly) as url:
        assert json.loads(read_command_output(service, url, *arguments))["result"]["carrier_count"] == 3


def test_python_reports_a_retry_after_beyond_its_timeout(service, monkeypatch):
    def refuse_request(connection, _):
        connection.sendall(b"HTTP/1.0 429 Too Many Requests\r\nRetry-After: 2880\r\n\r\n")

    with start_proxy(service.url, "/v1/queries", refuse_request) as url:
        monkeypatch.setattr(time, "sleep", lambda duration_s: duration_s > 30 and pytest.fail(f"slept {duration_s} s"))
        with pytest.raises(fedvar.ApiError) as error:
            fedvar.Client([url, url], service.token).list_queries()
    assert error.value.status == 429


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_process_opens_its_own_connection(service, monkeypatch):
    client = fedvar.Client(service.url, service.token)
    assert client.exists("chr17:101:A:G", assembly="GRCh38")
    addresses, create_connection = [], urllib3.util.connection.create_connection

    def record_connection(address, *arguments, **options):
        addresses.append(address)
        return create_connection(address, *arguments, **options)

    def check_child():
        assert not client.exists("chr17:101:A:C", assembly="GRCh38")
        assert addresses
        client.close()

    monkeypatch.setattr(urllib3.util.connection, "create_connection", record_connection)
    child = multiprocessing.get_context("fork").Process(target=check_child)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert client.exists("chr17:101:A:G", assembly="GRCh38")


def test_python_refuses_plain_http_off_loopback():
    """The constructor opens no connection."""
    for url in ("http://example.org", "http://192.0.2.1", "http://localhost.example.org", "http://localhost@a.example"):
        with pytest.raises(ValueError, match="https://"):
            fedvar.Client(["https://example.org", url], "token")
    fedvar.Client("https://example.org,http://localhost:1,http://127.0.0.2:1,http://[::1]:1", "token")
