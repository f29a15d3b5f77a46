"""The steps that the tests of the page share."""

from playwright.sync_api import expect

expect.set_options(timeout=30_000)


def sign_in(page, token):
    page.get_by_label("Access token").fill(token)
    page.keyboard.press("Enter")


def search_target(page, target, assembly="GRCh38"):
    page.get_by_label("Assembly").select_option(assembly)
    page.get_by_label("Variant, region or gene").fill(target)
    page.keyboard.press("Enter")
    return page.locator("#verdict")
