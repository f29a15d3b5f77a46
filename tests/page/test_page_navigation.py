"""Back, a reload and a link keep the user's work."""

import pytest
from playwright.sync_api import expect
from support.browser import search_target, sign_in


def open_link(page, service):
    link = page.url
    page.goto("about:blank")
    page.goto(link)
    page.evaluate("sessionStorage.clear()")
    page.reload()
    sign_in(page, service.token)


def go_away_and_back(page, _):
    expect(search_target(page, "chr17:101:A:C")).to_contain_text("Absent")
    page.go_back()


RETURNS = pytest.mark.parametrize("return_to_answer", [go_away_and_back, lambda page, _: page.reload(), open_link])


@RETURNS
def test_list_is_in_the_form_and_is_searched_again(page, service, return_to_answer):
    page.get_by_text("Paste several variants").click()
    page.get_by_label("Pasted variants").fill("rs11\n17-101-A-C")
    page.get_by_role("button", name="Answer the list").click()
    expect(page.locator("#verdict h2")).to_contain_text("1 present, 1 absent")
    return_to_answer(page, service)
    expect(page.locator("#earlier-answer")).to_be_visible()
    expect(page.get_by_label("Pasted variants")).to_have_value("rs11\n17-101-A-C")
    page.get_by_label("PASS only").check()
    page.get_by_role("button", name="Search", exact=True).click()
    expect(page.locator("#verdict .scope")).to_contain_text(["PASS only"])
    expect(page.locator("#verdict h2")).to_contain_text("1 present, 1 absent")
    page.get_by_label("Pasted variants").fill("17-101-A-C")
    page.get_by_role("button", name="Search", exact=True).click()
    expect(page.locator("#verdict h2 .state")).to_have_text("1 absent")


@RETURNS
def test_form_keeps_the_typed_notation(page, service, return_to_answer):
    expect(search_target(page, "NC_000017.11:g.101A>G")).to_contain_text("3 carriers")
    return_to_answer(page, service)
    expect(page.locator("#earlier-answer")).to_be_visible()
    expect(page.get_by_label("Variant, region or gene")).to_have_value("NC_000017.11:g.101A>G")


def test_regions_are_searched_again_after_a_reload(page, tmp_path):
    (tmp_path / "panel.bed").write_text("chr17\t99\t103\n")
    page.locator("input[type=file]").set_input_files(tmp_path / "panel.bed")
    expect(page.locator("#records tbody tr")).to_have_count(3)
    page.reload()
    expect(page.locator("#earlier-answer")).to_be_visible()
    page.get_by_role("button", name="Search", exact=True).click()
    expect(page.locator("#earlier-answer")).to_have_count(0)
    expect(page.locator("#records tbody tr")).to_have_count(3)


def test_back_restores_the_order_the_filter_and_the_page_of_a_table(page):
    search_target(page, "chr17")
    records = page.locator("#records")
    page.get_by_label("Filter rows").fill("A>C")
    for name in ("Variant", "Next"):
        records.get_by_role("button", name=name).click()
    expected = records.locator("tbody a").all_inner_texts()
    records.get_by_role("link").first.press("Enter")
    expect(page.locator("#verdict h2")).to_be_focused()
    expect(records).to_have_count(0)
    page.go_back()
    expect(page.get_by_label("Filter rows")).to_have_value("A>C")
    expect(records).to_contain_text("Rows 101 to 200 of 250")
    expect(records.locator("tbody a")).to_have_text(expected)


def test_recent_lists_every_query_with_its_verdict_and_notation(page, service):
    token = service.administer("POST", "/v1/tokens", {"user": "busy-researcher"})["token"]
    for target in ["NC_000017.11:g.101A>G"] + ["chr17:101:A:C"] * 110:
        service.send_request("POST", "/v1/queries", {"kind": "count", "assembly": "GRCh38", "target": target}, token)
    page.goto(f"{service.url}/#view=recent&token={token}")
    rows = page.locator("#recent tbody tr")
    expect(rows).to_have_count(100)
    expect(page.locator("#recent h2")).to_be_focused()
    expect(rows.first).to_contain_text("absent")
    page.get_by_role("button", name="Show older queries").click()
    expect(rows).to_have_count(111)
    expect(rows.last).to_contain_text("NC_000017.11:g.101A>G (chr17:101:A:G on GRCh38)")
    expect(rows.last).to_contain_text("present")
    expect(page.get_by_role("button", name="Show older queries")).to_have_count(0)


def test_sign_in_focuses_the_search_field(page):
    expect(page.get_by_label("Variant, region or gene")).to_be_focused()


def test_status_does_not_break_names_at_the_width_of_a_phone(page, service):
    service.run_query(kind="count", assembly="degraded", variant="chr17:105:A:G")
    page.set_viewport_size({"width": 320, "height": 600})
    page.goto(f"{service.url}/#view=status&token={service.admin_token}")
    name = page.locator("tbody tr", has_text="failing").first.get_by_text("down", exact=True)
    assert name.evaluate("element => element.offsetHeight < 2 * parseFloat(getComputedStyle(element).fontSize)")
    assert page.evaluate("document.documentElement.scrollWidth") == 320
