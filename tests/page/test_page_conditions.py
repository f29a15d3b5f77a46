"""The page asks with every condition that its form shows, and keeps what the user typed."""

import pytest
from playwright.sync_api import expect
from support.browser import search_target, send_list

# One person has one allele there, and nobody has two.
REGION = "chr17:102-102"
TABLE = "Gene\tcDNA\tProtein\nABC1\tc.7A>G\tp.Thr3Ala\nABC1\tsee notes\t\n"


def choose_options(page, options):
    page.get_by_text("Filters and groups").click()
    for label, value in options.items():
        page.get_by_label(label, exact=True).select_option(value)


def paste_list(page, text):
    page.get_by_text("Paste several variants").click()
    page.get_by_label("Pasted variants").fill(text)
    page.get_by_role("button", name="Answer the list").click()
    return send_list(page)


def list_watches(page, service):
    return service.send_request("GET", "/v1/watches", token=page.token).json()["watches"]


@pytest.mark.parametrize("kind", ["records", "count", "exists"])
def test_two_alleles_apply_to_every_kind_of_answer(page, kind):
    choose_options(page, {"Alleles in a carrier": "2", "Answer": kind})
    verdict = search_target(page, REGION)
    expect(verdict.locator("h2 .state")).to_have_text("Absent")
    page.reload()
    expect(verdict).to_contain_text("at least 2 alleles")
    expect(verdict.locator("h2 .state")).to_have_text("Absent")
    page.get_by_role("link", name="List those of all carriers").click()
    expect(page.locator("#records tbody tr")).to_have_count(1)


def test_two_alleles_are_refused_for_a_list(page):
    choose_options(page, {"Alleles in a carrier": "2"})
    assert "needs a gene or a region" in paste_list(page, "17-101-A-G\n17-102-C-T")


def test_carriers_of_all_are_refused_for_regions(page, tmp_path):
    choose_options(page, {"Of a list": "all"})
    (tmp_path / "regions.bed").write_text("chr17\t100\t101\nchr17\t101\t102\n")
    page.locator("input[type=file]").set_input_files(tmp_path / "regions.bed")
    assert "needs a list of variants" in send_list(page)


def test_existence_keeps_the_combination(page):
    choose_options(page, {"Of a list": "all", "Answer": "exists"})
    paste_list(page, "17-101-A-G\n17-102-C-T")
    expect(page.locator("#verdict h2 .state")).to_have_text("Absent")


def test_recent_and_a_watch_keep_the_conditions(own_page, service):
    page = own_page
    choose_options(page, {"Of a gene": "exon", "Bases around exons": "8", "Alleles in a carrier": "2"})
    expect(search_target(page, "ABC1").locator(".finding")).to_be_visible()
    expected = page.locator("#verdict .scope, #verdict .finding").all_inner_texts()
    page.get_by_label("Label of the watch").press("Enter")
    expect(page.locator("#watch").get_by_role("link")).to_be_visible()
    page.get_by_role("link", name="Recent").click()
    expect(page.locator("#recent tbody tr")).to_have_count(1)
    page.get_by_role("link", name="Watches").click()
    page.locator("#watches").get_by_role("link").click()
    expect(page.locator("#verdict .scope, #verdict .finding")).to_have_text(expected)


def test_one_answer_has_one_watch_whose_deletion_is_confirmed(own_page, service):
    page = own_page
    search_target(page, "17-101-A-C")
    for label in ("first", "second"):
        page.get_by_label("Label of the watch").fill(label)
        page.get_by_role("button", name="Watch").click()
        page.locator("#watch").get_by_role("link").click()
        expect(page.locator("#watches tbody tr")).to_have_count(1)
        page.go_back()
    page.get_by_role("link", name="Watches").click()
    page.get_by_role("button", name="Delete").dblclick()
    (watch,) = list_watches(page, service)
    service.send_request("DELETE", f"/v1/watches/{watch['id']}", token=page.token)
    page.on("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Delete").click()
    expect(page.locator("#watches")).to_contain_text("None yet")


def test_open_views_show_later_changes(own_page, service):
    page, query = own_page, {"kind": "count", "assembly": "GRCh38", "variants": ["17-101-A-C", "17-102-C-A"]}
    for name, path, body in [("Watches", "watches", {"query": query}), ("Recent", "queries", query)]:
        page.get_by_role("link", name=name).click()
        card = page.locator(f"#{name.lower()}")
        expect(card).to_contain_text("None yet")
        service.send_request("POST", f"/v1/{path}", body, page.token)
        expect(card).to_contain_text("2 variants")


def test_pasted_table_returns_as_it_was_typed(page):
    assert "1 present, 1 error" in paste_list(page, TABLE)
    page.locator("#list").get_by_role("link").click()
    expect(page.locator("#verdict h2")).to_contain_text("Present")
    page.go_back()
    expect(page.get_by_label("Pasted variants")).to_have_value(TABLE)


def test_filter_finds_the_gene_and_the_consequence_of_a_row(page):
    paste_list(page, "17-101-A-G\n17-2001-A-C")
    page.get_by_label("Filter rows").fill("missense")
    expect(page.locator("#list tbody tr")).to_have_count(1)
    search_target(page, "chr17:101-102")
    page.locator("#records").get_by_label("Filter rows").fill("ABC1")
    expect(page.locator("#records tbody tr")).to_have_count(3)


def test_cancelled_search_says_only_that(page, service):
    request = {"kind": "count", "assembly": "degraded", "target": "chr17:105:A:G", "wait_for_sites": True}
    page.goto(f"{service.url}/#query={service.send_request('POST', '/v1/queries?wait=0', request).json()['id']}")
    page.get_by_role("button", name="Cancel").click()
    expect(page.locator("#verdict h2 .state")).to_have_text("Cancelled")
    expect(page.locator("#verdict")).not_to_contain_text("no reference")


def test_phone_shows_the_changes_of_a_protein_target(page):
    page.set_viewport_size({"width": 390, "height": 800})
    expect(search_target(page, "ABC1 Thr3Ala").locator("h2 code")).to_have_text("ABC1 p.Thr3Ala on GRCh38")
    expect(page.locator("#records").get_by_role("cell", name="A>G p.Thr3Ala")).to_be_visible()
    expect(page.locator("#contacts").get_by_role("button", name="Site")).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth") == 390


@pytest.mark.parametrize(
    "fields", [{"target": "ABC1:c.7A>G", "transcript": "NM_000001.2"}, {"target": "ABC1", "padding": 300}]
)
def test_search_again_keeps_the_options_of_another_client(page, service, fields):
    page.goto(f"{service.url}/#query={service.run_query(kind='count', **fields)['id']}")
    expect(page.locator("#earlier-answer")).to_be_visible()
    with page.expect_response("**/v1/queries?wait=*") as response:
        page.get_by_role("button", name="Search", exact=True).click()
    summary = service.send_request("GET", f"/v1/queries/{response.value.json()['id']}/summary").json()
    actual = (summary["input"], summary.get("transcript"), summary["query"].get("padding"))
    assert actual == (fields["target"], fields.get("transcript"), fields.get("padding"))


def test_restored_file_is_not_answered_on_another_assembly(page, tmp_path):
    (tmp_path / "list.txt").write_text("# GRCh38\n17-101-A-C\n")
    page.locator("input[type=file]").set_input_files(tmp_path / "list.txt")
    assert "1 absent" in send_list(page)
    page.reload()
    expect(page.locator("#earlier-answer")).to_be_visible()
    page.get_by_label("Assembly").select_option("degraded")
    page.get_by_role("button", name="Search", exact=True).click()
    expect(page.get_by_role("alert")).to_contain_text("read for GRCh38")


def test_protein_change_of_a_filter_ends_with_its_gene(page, service):
    query_id = service.run_query(kind="count", gene="ABC1", filter={"protein_change": "p.Thr3Ala"})["id"]
    page.goto(f"{service.url}/#query={query_id}")
    expect(page.get_by_text("Filters and groups")).to_contain_text("p.Thr3Ala")
    expect(search_target(page, "chr17:102-102").locator("h2")).to_have_text("Presentchr17:102-102 on GRCh38")
