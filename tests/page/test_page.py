"""Every view by keyboard, at the width of a desktop and of a phone."""

import gzip
import re
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect
from support.browser import search_target, sign_in
from support.cluster import pause_process, start_process
from support.polling import wait_until
from support.ports import is_listening, reserve_port
from support.sample_data import write_dataset


@pytest.fixture(autouse=True, params=[1280, 390])
def viewport_width(request, page):
    page.set_viewport_size({"width": request.param, "height": 400})
    yield request.param
    assert page.evaluate("document.documentElement.scrollWidth") == request.param


def tab_to(page, locator):
    expect(locator).to_be_visible()
    for _ in range(60):
        page.keyboard.press("Tab")
        if locator.evaluate("element => element === document.activeElement"):
            return
    pytest.fail(f"the Tab key does not reach {locator}")


def test_tab_key_leads_from_the_form_to_the_most_common_variant(page):
    tab_to(page, page.get_by_label("Variant, region or gene"))
    page.keyboard.type("ABC1\n")
    records = page.locator("#records")
    for control in (records.get_by_role("button", name="Carriers"), records.get_by_role("link").first):
        tab_to(page, control)
        page.keyboard.press("Enter")
    expect(page.locator("#verdict h2")).to_have_text("Presentchr17:101:A:G on GRCh38")


def test_pasted_variants_are_combined(page):
    page.get_by_text("Filters and groups").press("Enter")
    page.get_by_label("Of a list").select_option("all")
    page.get_by_text("Paste several variants").press("Enter")
    page.get_by_label("Pasted variants").fill("rs11\nchr17 500 GCA G")
    page.get_by_role("button", name="Answer the list").press("Enter")
    expect(page.locator("#verdict")).to_contain_text("1 carrier among")
    expect(page.locator("#list tbody tr")).to_have_count(2)


def test_present_variant_states_its_denominator_and_has_a_link(page):
    expect(search_target(page, "NC_000017.11:g.101A>G")).to_contain_text("3 carriers among 9 covered people")
    expect(page.locator(".site")).to_have_text(["a2 / 4", "b1 / 5"])
    page.reload()
    expect(page.locator("#verdict h2")).to_have_text("Presentchr17:101:A:G on GRCh38")
    expect(page.locator("header")).to_contain_text("Signed in as researcher")


def test_absent_variant_names_the_uncovered_datasets(page):
    verdict = search_target(page, "chr17:601:A:G")
    expect(verdict).to_contain_text("No carrier among 7 covered people")
    expect(verdict).to_contain_text("not evidence of absence: exome")


def test_miss_with_a_site_down_is_inconclusive(page):
    verdict = search_target(page, "chr17:105:A:G", "degraded")
    expect(verdict.locator("h2 .state")).to_have_text("Inconclusive")
    expect(verdict).to_contain_text("1 of 2 sites could not be read")
    expect(page.locator(".site.incomplete")).to_have_text("downincomplete")


def test_every_example_has_an_answer(page):
    for index in range(3):
        page.locator("#examples a").nth(index).press("Enter")
        expect(page.locator("#verdict .finding")).to_contain_text("covered people")
        page.go_back()


def test_table_sorts_and_filters_all_rows_and_links_to_the_same_counts(page):
    search_target(page, "chr17")
    records = page.locator("#records")
    page.get_by_role("button", name="Next").press("Enter")
    expect(records).to_contain_text("Rows 101 to 200")
    records.get_by_role("button", name="Carriers").press("Enter")
    expect(records.locator("tbody tr").first).to_contain_text("chr17:101 A>GABC1p.Thr3Alamissense3 / 9")
    page.get_by_label("Filter rows").fill("2,997")
    expect(records.locator("tbody tr")).to_contain_text([re.compile("chr17:2,997 A>C.*1 / 7")])
    records.get_by_role("link").press("Enter")
    expect(page.locator("#verdict")).to_contain_text("1 carrier among 7 covered people")


def test_reload_link_and_back_restore_the_form_and_the_whole_answer(page):
    page.get_by_label("Of a gene").select_option("cds")
    page.get_by_label("PASS only").press("Space")
    expect(search_target(page, "OLD1")).to_contain_text("Coding sequence; PASS only")
    link = page.get_by_role("link", name="Link to this query").get_attribute("href")
    assert page.url.endswith(link)
    expect(search_target(page, "chr17:101:A:G")).to_contain_text("3 carriers")
    for navigate in (page.go_back, page.reload):
        navigate()
        expect(page.get_by_role("img")).to_have_accessible_name("Carriers by position on chr17, above 2 exons")
        expect(page.locator("#verdict")).to_contain_text("Coding sequence; PASS only")
        expect(page.get_by_label("Variant, region or gene")).to_have_value("ABC1")
        expect(page.get_by_label("Of a gene")).to_have_value("cds")
        expect(page.get_by_label("PASS only")).to_be_checked()


def test_download_is_named_for_its_target_and_fails_beside_its_button(page):
    verdict = search_target(page, "chr17")
    page.route("**/export?*", lambda route: route.fulfill(status=502, body="<html>"), times=1)
    page.get_by_role("button", name="VCF", exact=True).press("Enter")
    expect(verdict.get_by_role("alert")).to_contain_text("502")
    with page.expect_download() as download:
        page.get_by_role("button", name="VCF", exact=True).press("Enter")
    assert download.value.suggested_filename == "fedvar-chr17-records.vcf"
    assert download.value.path().read_text().count("VERDICT=present") == 255


@contextmanager
def pause_site(page, service):
    """Gives the page's queries a `timeout_s`, without which they end as soon as the site counts as silent."""
    page.route(
        "**/v1/queries?wait=*",
        lambda route: route.continue_(post_data=route.request.post_data_json | {"timeout_s": 50}),
    )
    with pause_process(service.site_processes["b"].pid):
        yield


def test_list_has_no_verdict_while_a_site_is_slow(page, service, spreadsheet):
    with pause_site(page, service):
        page.get_by_label("Or a VCF").set_input_files(spreadsheet)
        page.get_by_role("button", name="Send the list").click()
        expect(page.locator(".site.complete")).to_have_count(1)
        expect(page.locator("#verdict h2 .state")).to_have_text("Running")
    expect(page.locator("#verdict h2 .state")).to_have_text("250 present, 249 absent, 1 error")
    expect(page.locator("#verdict")).to_contain_text("panel.csv")
    page.get_by_label("Show").select_option("error")
    expect(page.locator("#list tbody tr")).to_contain_text(["Row 10,"])


def test_patient_vcf_marks_uncarried_alleles_and_keeps_its_genotypes(page, tmp_path):
    lines = ["#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT Smith\n", "17 101 . A G,T . . . GT 0/2\n"]
    (tmp_path / "patient.vcf.gz").write_bytes(
        b"".join(gzip.compress(line.replace(" ", "\t").encode()) for line in lines)
    )
    page.evaluate(
        "const send = fetch; bodies = []; fetch = (url, init) => (bodies.push(init.body), send(url, init)); 0"
    )
    page.get_by_label("Or a VCF").set_input_files(tmp_path / "patient.vcf.gz")
    expect(page.locator("#list tbody tr")).to_have_count(2)
    expect(page.locator("#list tr", has_text="not carried")).to_contain_text("chr17:101:A:G")
    assert "Smith" not in page.evaluate("new Blob(bodies).text()")


@pytest.mark.parametrize("uses_mouse", [False, True])
def test_cancel_survives_a_refresh_and_stops_both_queries(page, service, uses_mouse):
    with pause_site(page, service):
        search_target(page, "chr17")
        page.get_by_role("button", name="Cancel").focus()
        page.wait_for_event("requestfinished", lambda request: "wait=1" in request.url)
        if uses_mouse:
            expect(page.locator("#verdict")).to_contain_text("So far")
            page.get_by_role("button", name="Cancel").click(delay=1300)
        else:
            page.keyboard.press("Enter")
        expect(page.locator("#verdict h2 .state")).to_have_text("Cancelled")
        expect(page.locator("#records")).to_contain_text("cancelled")


def test_search_recovers_from_a_lost_connection_and_a_proxy_error(page):
    page.context.set_offline(True)
    verdict = search_target(page, "chr17:101:A:G")
    expect(page.locator("#notice")).to_contain_text("cannot be reached")
    page.route("**/v1/queries?*", lambda route: route.fulfill(status=502, body="<html>"))
    page.context.set_offline(False)
    expect(page.locator("#notice")).to_contain_text("502")
    page.unroute_all()
    expect(verdict).to_contain_text("3 carriers")
    expect(page.locator("#notice")).to_have_count(0)


def test_refusal_replaces_the_previous_answer_and_shows_markup_as_text(page):
    expect(search_target(page, "chr17:101:A:C")).to_contain_text("Absent")
    verdict = search_target(page, "<img src=x>")
    expect(page.get_by_role("alert")).to_contain_text("<img src=x>")
    expect(verdict).to_have_count(0)


def test_next_user_sees_nothing_of_the_previous_one(page, service):
    page.get_by_label("PASS only").press("Space")
    for target in ("chr17:101:A:G", "chr17:101:A:T"):
        expect(search_target(page, target)).to_contain_text(target)
    page.get_by_role("button", name="Sign out").press("Enter")
    for token in ("wrong", f"\u201c{service.token}\u201d"):
        sign_in(page, token)
        expect(page.get_by_role("alert")).to_contain_text("Tokens come from")
    sign_in(page, service.admin_token)
    for navigate in (lambda: None, page.go_back, page.reload):
        navigate()
        expect(page.locator("#examples")).to_be_visible()
        expect(page.get_by_label("PASS only")).not_to_be_checked()
        expect(page.get_by_label("Variant, region or gene")).to_have_value("")
        page.wait_for_url(lambda url: "query" not in url)


def test_row_abbreviates_a_long_allele_and_does_not_round_to_100_percent(page, service, viewport_width):
    calls = " ".join(["0/1"] * 9953 + ["0/0"] * 46)
    write_dataset(service.directory / f"{viewport_width}.vcf", [(100, "ACGTT" * 183, "A", ".", calls)])
    dataset = {"site": "a", "assembly": "wide", "files": [{"path": f"{viewport_width}.vcf.gz"}]}
    with service.register_temporarily({"assemblies/wide": {"allow_missing_reference": True}, "datasets/wide": dataset}):
        page.reload()
        search_target(page, "chr17", "wide")
        cells = page.locator("#records td:visible")
        expect(cells).to_contain_text(["chr17:100 ACGTTACG… (915 bases)>A", "9,953 / 9,999", "99.540%"])
        expect(cells).to_have_count(3 if viewport_width == 390 else 8)


def test_status_puts_failing_sites_first_and_keeps_the_scroll_position_and_the_focus(page, service):
    service.run_query(kind="count", assembly="degraded", variant="chr17:105:A:G")
    page.goto(f"{service.url}/#view=status&token={service.admin_token}")
    expect(page.locator("tbody tr")).to_have_count(3 + 2 + 3)
    expect(page.locator("tbody tr").first).to_contain_text("downfailing")
    assert service.admin_token not in page.url
    button, update_time = page.get_by_role("button", name="Address").last, page.get_by_text("Updated at")
    tab_to(page, button)
    scroll_position = page.evaluate("scrollY")
    expect(update_time).not_to_have_text(update_time.inner_text())
    expect(button).to_be_focused()
    expect(button).to_be_in_viewport()
    assert scroll_position > 0

    def add_warning(route):
        status = route.fetch().json()
        status["coordinators"][-1]["warnings"] = ["a long warning " * 200]
        route.fulfill(json=status)

    page.route("**/v1/status", add_warning)
    expect(page.locator("main")).to_contain_text("a long warning")
    expect(button).to_be_in_viewport()
    page.unroute_all(behavior="wait")

    steward = service.administer("POST", "/v1/tokens", {"user": "steward", "role": "steward", "site": "a"})
    page.goto(f"{service.url}/#view=status&token={steward['token']}")
    expect(page.locator("h2")).to_have_text(["Sites (1 of 1 healthy)"])
    expect(page.locator("main")).not_to_contain_text("running")


def test_recent_search_opens_its_whole_answer(page):
    expect(search_target(page, "chr17:100-103")).to_contain_text("Present")
    page.get_by_role("link", name="Recent").press("Enter")
    page.locator("#recent").get_by_role("link", name="chr17:100-103").first.press("Enter")
    expect(page.locator("#verdict")).to_contain_text("5 carriers")
    expect(page.locator("#records tbody tr")).to_have_count(3)


def test_answer_from_memory_states_when_its_data_was_confirmed(page, service):
    port = reserve_port()
    resources = {
        "assemblies/cached": {"allow_missing_reference": True},
        "sites/cached": {"url": f"http://127.0.0.1:{port}/", "max_concurrent_reads": 1},
        "datasets/cached": {"site": "cached", "assembly": "cached", "files": [{"path": "genome-b.vcf.gz"}]},
    }
    with start_process("site", "--directory", service.directory, "--listen", f"127.0.0.1:{port}") as site:
        wait_until(lambda: is_listening(port))
        with service.register_temporarily(resources):
            query = {"kind": "count", "assembly": "cached", "variant": "chr17:101:A:G"}
            wait_until(lambda: service.run_query(**query)["sites"][0].get("data_age_s", 0) >= 2, timeout_s=30)
            site.terminate()
            page.reload()
            expect(search_target(page, "chr17:101:A:G", "cached")).to_contain_text("1 carrier")
            expect(page.locator("#data-age")).to_contain_text("was last confirmed")
