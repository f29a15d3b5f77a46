"""A browser with the page, and the steps that its tests share."""

import os
import shutil
import signal
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=30_000)


@pytest.fixture(scope="session")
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
    sign_in(page, service.token)
    expect(page.get_by_label("Assembly")).to_have_value("GRCh38")
    yield page
    page.close()
    assert errors == []
    assert all(url.startswith(service.url) for url in urls)


@contextmanager
def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def sign_in(page, token):
    page.get_by_label("Access token").fill(token)
    page.keyboard.press("Enter")


def search_target(page, target, assembly="GRCh38"):
    page.get_by_label("Assembly").select_option(assembly)
    page.get_by_label("Variant, region or gene").fill(target)
    page.keyboard.press("Enter")
    return page.locator("#verdict")
