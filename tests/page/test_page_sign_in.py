"""The sign-in through an institution's provider, and the sign-out of every tab."""

import base64
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect
from support.browser import search_target, sign_in
from support.cluster import start_coordinator
from support.identity_provider import start_provider
from support.ports import reserve_port


@contextmanager
def open_page(browser, directory, *options):
    ports = (reserve_port(), reserve_port())
    with (
        start_provider() as provider,
        browser.new_page() as page,
        start_coordinator(directory, ports, "--oidc-issuer", provider.url, "--oidc-audience", "fedvar", *options),
    ):
        page.clock.install()
        page.goto(f"http://127.0.0.1:{ports[0]}/#view=recent")
        yield page, provider


def test_public_client_signs_in_returns_to_its_view_and_renews_its_token(browser, tmp_path):
    with open_page(browser, tmp_path) as (page, provider):
        page.get_by_role("button", name="Sign in with your institution").click()
        expect(page.locator("header")).to_contain_text("oidc:alice")
        expect(page.locator("#recent")).to_contain_text("None yet")
        assert "code" not in page.url
        page.clock.fast_forward(590_000)
        page.get_by_role("link", name="Search").click()
        expect(page.locator("main")).to_contain_text("No dataset")
        assert provider.grant_types == ["authorization_code", "refresh_token"]


def test_confidential_client_signs_in_with_an_access_token(browser, tmp_path):
    (tmp_path / "secret").write_text("a:b c\n")
    options = ["--oidc-client-id", "page", "--oidc-client-secret-file", tmp_path / "secret"]
    with open_page(browser, tmp_path, *options) as (page, provider):
        provider.expected_authorization = "Basic " + base64.b64encode(b"page:a%3Ab+c").decode()
        button = page.get_by_role("button", name="Sign in with your institution")
        button.click()
        expect(page.get_by_role("alert")).to_contain_text("its aud is not this service")
        provider.access_audience = "fedvar"
        button.click()
        expect(page.locator("header")).to_contain_text("oidc:alice")


def test_sign_out_makes_the_provider_authenticate_again(browser, tmp_path):
    with open_page(browser, tmp_path) as (page, _):
        for expected in (False, True):
            with page.expect_request("**/authorize?*") as request:
                page.get_by_role("button", name="Sign in with your institution").click()
            assert ("prompt=login" in request.value.url) == expected
            expect(page.locator("header")).to_contain_text("oidc:alice")
            page.evaluate("localStorage.setItem('last-seen-event:oidc:alice', '1')")
            page.get_by_role("button", name="Sign out").click()
            assert "alice" not in page.evaluate("JSON.stringify(localStorage)")


def test_sign_in_uses_the_token_that_has_the_groups(browser, tmp_path):
    with open_page(browser, tmp_path) as (page, provider):
        provider.access_audience, provider.id_token_claims = "fedvar", {"groups": ["cardiology"]}
        with page.expect_response("**/v1/identity") as response:
            page.get_by_role("button", name="Sign in with your institution").click()
        assert response.value.json()["groups"] == ["cardiology"]


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ({"state": "another"}, "did not start that sign-in"),
        ({"code": "another"}, "invalid_grant"),
        ({"code": "", "error": "access_denied", "error_description": "<b>Not a member"}, "<b>Not a member"),
    ],
)
def test_failed_sign_in_names_its_cause(browser, tmp_path, overrides, expected):
    with open_page(browser, tmp_path) as (page, provider):
        provider.response_overrides = overrides
        page.get_by_role("button", name="Sign in with your institution").click()
        expect(page.get_by_role("alert")).to_contain_text(expected)
        assert provider.grant_types == []


def test_sign_out_ends_the_session_of_every_tab(browser, service):
    with browser.new_context() as context:
        first, second, departed = pages = [context.new_page() for _ in range(3)]
        for page in pages:
            page.goto(service.url)
            sign_in(page, service.token)
            expect(search_target(page, "chr17:101:A:G")).to_contain_text("3 carriers")
        departed.goto("about:blank")
        first.get_by_role("button", name="Sign out").click()
        departed.go_back()
        for page in (first, second, departed):
            expect(page.get_by_label("Access token")).to_be_visible()
            assert page.evaluate("sessionStorage.length") == 0


def test_groups_of_an_id_token_are_neither_renewed_nor_given_to_another_user(browser, tmp_path):
    with open_page(browser, tmp_path) as (page, provider):
        provider.access_audience, provider.id_token_claims = "fedvar", {"groups": ["cardiology"], "sub": "bob"}
        button = page.get_by_role("button", name="Sign in with your institution")
        button.click()
        expect(page.get_by_role("alert")).to_contain_text("neither the access token nor the ID token")
        del provider.id_token_claims["sub"]
        button.click()
        expect(page.locator("header")).to_contain_text("oidc:alice")
        assert "renewal" not in page.evaluate("sessionStorage.credentials")
