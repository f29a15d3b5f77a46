"""A watch from the page reports what its answer lacked."""

import pytest
from playwright.sync_api import expect
from support.browser import search_target, sign_in
from support.federation import format_snv


@pytest.mark.parametrize(("options", "expected"), [([], "0 → 1"), (["--max-detail=exists"], "new hit, not counted")])
def test_watch_of_an_earlier_answer_reports_the_carrier_that_it_lacked(federation, browser, options, expected):
    federation.add_dataset(federation.write_vcf("first", "A", [format_snv(200)]))
    with browser.new_page() as page:
        page.goto(federation.service.url)
        sign_in(page, federation.service.token)
        expect(search_target(page, "chr1:100:A:G")).to_contain_text("Absent")
        federation.add_dataset(federation.write_vcf("late", "B", [format_snv(100)]), *options, dataset_id="late")
        page.get_by_role("button", name="Watch").click()
        page.locator("#watch").get_by_role("link").click()
        expect(page.locator("#events")).to_contain_text(expected, timeout=120_000)
