import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser, service):
    """A signed-in page. The test fails on a script error or a request to another origin."""
    page = browser.new_page()
    urls, errors = [], []
    page.on("request", lambda request: urls.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(service.url)
    page.get_by_label("Access token").fill(service.token)
    page.get_by_role("button", name="Sign in").click()
    yield page
    page.close()
    assert errors == []
    assert all(url.startswith(service.url) for url in urls)


def search_target(page, target, assembly="GRCh38"):
    page.get_by_label("Assembly").select_option(assembly)
    page.get_by_label("Variant, region or gene").fill(target)
    page.get_by_role("button", name="Search").click()
    return page.locator("#verdict")


def test_present_variant_states_its_denominator_and_has_a_link(page):
    expect(search_target(page, "NC_000017.11:g.101A>G")).to_contain_text("3 carriers among 9 covered people")
    expect(page.locator(".site")).to_have_text(["a2 / 4", "b1 / 5"])
    page.reload()
    expect(page.locator("#verdict h2")).to_have_text("Presentchr17:101:A:G on GRCh38")


def test_absent_variant_names_the_uncovered_datasets(page):
    verdict = search_target(page, "chr17:601:A:G")
    expect(verdict).to_contain_text("No carrier among 7 covered people")
    expect(verdict).to_contain_text("not evidence of absence: exome")


def test_miss_with_a_site_down_is_incomplete(page):
    verdict = search_target(page, "chr17:105:A:G", "degraded")
    expect(verdict.locator("h2 .state")).to_have_text("Incomplete")
    expect(verdict).to_contain_text("1 of 2 sites could not be read")
    expect(page.locator(".site.incomplete")).to_have_text("downincomplete")


def test_region_has_a_plot_a_table_and_a_download(page):
    search_target(page, "chr17")
    expect(page.locator("#records circle")).to_have_count(255)
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#records")).to_contain_text("Rows 101 to 200")
    with page.expect_download() as download:
        page.get_by_role("button", name="VCF", exact=True).click()
    assert download.value.path().read_text().count("VERDICT=present") == 255


def test_spreadsheet_has_a_verdict_for_each_row(page, spreadsheet):
    page.get_by_label("Assembly").select_option("GRCh38")
    page.get_by_label("Or a VCF").set_input_files(spreadsheet)
    expect(page.locator("#verdict h2 .state")).to_have_text("250 present, 249 absent, 1 error")


def test_refusal_replaces_the_previous_answer_and_shows_markup_as_text(page):
    expect(search_target(page, "chr17:101:A:C")).to_contain_text("Absent")
    verdict = search_target(page, "<img src=x>")
    expect(page.get_by_role("alert")).to_contain_text("<img src=x>")
    expect(verdict).to_have_count(0)


def test_status_view_lists_nodes_and_sites(page, service):
    page.goto(f"{service.url}/#view=status&token={service.admin_token}")
    expect(page.locator("tbody tr")).to_have_count(3 + 2 + 3)
    assert service.admin_token not in page.url
