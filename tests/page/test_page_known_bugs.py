"""Misleading output that is not fixed yet."""

import pytest
from playwright.sync_api import expect
from support.browser import send_list
from support.known_bugs import check_promise


@pytest.mark.known_bug("clients-113", "the page's download of a list names an invalid row by its index")
def test_download_names_the_row_of_an_error(page, spreadsheet):
    page.locator("input[type=file]").set_input_files(spreadsheet)
    send_list(page)
    expect(page.locator("#verdict h2 .state")).to_contain_text("1 error")
    with page.expect_download() as download:
        page.get_by_role("button", name="TSV", exact=True).click()
    check_promise("variants[7]" not in download.value.path().read_text(), "variants[7]")
