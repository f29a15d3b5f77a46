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


def send_list(page, roles=None):
    """Confirms the preview of a list's columns, if there is one, and returns the text of the verdict or the error.

    `roles` are chosen first, by a column's title or number.
    """
    outcome = page.locator("#verdict, .error-message").first
    page.locator("#verdict, .error-message, #columns").first.wait_for()
    titles = page.locator("#columns td:first-child").all_inner_texts()
    for name, role in (roles or {}).items():
        number = name if name.isdecimal() else titles.index(name) + 1
        page.get_by_label(f"Role of column {number}", exact=True).select_option(role)
        page.locator("#columns tr").nth(int(number)).get_by_text("Automatic").wait_for(state="attached")
    if titles and not outcome.is_visible():
        page.get_by_role("button", name="Send the list").click()
    return outcome.inner_text()
