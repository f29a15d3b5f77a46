"""The page's smaller promises: what a phone shows, how searches are listed, and what its texts say."""

import json

import pytest
from playwright.sync_api import expect
from support.browser import search_target, send_list, sign_in
from support.federation import format_snv
from support.sample_data import ANNOTATION, SEQUENCE, write_reference

PHONE_VIEWPORT = {"width": 390, "height": 800}
REGION_QUERY = {"assembly": "GRCh38", "target": "chr17:101-102"}


@pytest.mark.parametrize("format", ["TSV", "JSON"])
def test_download_names_the_row_of_an_error(page, spreadsheet, format):
    page.locator("input[type=file]").set_input_files(spreadsheet)
    send_list(page)
    expect(page.locator("#verdict h2 .state")).to_contain_text("1 error")
    with page.expect_download() as download:
        page.get_by_role("button", name=format, exact=True).click()
    text = download.value.path().read_text()
    assert "row 10," in text and "variants[" not in text
    assert len(json.loads(text)["result"]["variants"] if format == "JSON" else text.split("\tpresent\t")) > 250


def test_phone_shows_the_gene_of_a_record_and_the_row_of_an_entry(page, spreadsheet):
    page.set_viewport_size(PHONE_VIEWPORT)
    search_target(page, "chr17:102-102")
    expect(page.locator("#records").get_by_role("cell", name="C>T ABC1")).to_be_visible()
    page.locator("input[type=file]").set_input_files(spreadsheet)
    send_list(page)
    expect(page.locator("#list").get_by_role("cell", name="10", exact=True)).to_be_visible()


def test_long_site_name_is_whole_on_a_phone_and_in_a_warning(federation, browser):
    name = "Universitätsklinikum für Humangenetik und seltene Erkrankungen"
    federation.add_dataset(federation.write_vcf("lab", "A", [format_snv(100)]))
    federation.service.administer("PATCH", "/v1/sites/a", {"name": name})
    federation.run_command("admin", "site", "pause", "a")
    with browser.new_page(viewport=PHONE_VIEWPORT) as page:
        page.goto(f"{federation.service.url}/#token={federation.service.token}")
        expect(search_target(page, "chr1:100:A:G").locator(".warning")).to_contain_text(name)
        label = page.locator(".site").get_by_text(name)
        assert label.evaluate("label => label.scrollWidth <= label.clientWidth")
        assert page.evaluate("document.documentElement.scrollWidth") == PHONE_VIEWPORT["width"]


def test_padding_is_offered_only_where_it_applies(page):
    page.get_by_text("Filters and groups").click()
    expect(page.get_by_label("Of a gene")).to_be_visible()
    expect(page.get_by_label("Bases around exons")).to_have_count(0)
    page.get_by_label("Of a gene").select_option("exon")
    expect(page.get_by_label("Bases around exons")).to_be_visible()


def test_advice_for_a_filtered_answer_names_controls_of_the_form(page, service):
    document = service.run_query(kind="count", target="chr17:101:A:G", filter={"variant_types": ["DEL"]})
    page.goto(f"{service.url}/#query={document['id']}")
    control_names = page.locator(".finding").inner_text().split('"')[1::2]
    assert control_names
    for name in control_names:
        expect(page.get_by_label(name)).to_have_count(1)


def test_synonymous_rows_are_those_of_the_filter(federation, browser):
    directory, service = federation.directory, federation.service
    (directory / "genes.gff3").write_text(ANNOTATION)
    assembly = {
        "reference_url": write_reference(directory / "reference.fa", "chr17", SEQUENCE),
        "annotation_url": (directory / "genes.gff3").as_uri(),
    }
    service.register_resource("assemblies/GRCh38", assembly)
    # Position 109 is in the splice region of the first exon, and 113 in that of the intron.
    federation.add_dataset(
        federation.write_vcf("lab", "A", [format_snv(p, contig="chr17") for p in (97, 101, 109, 113)])
    )
    result = federation.get_result(kind="records", gene="ABC1", filter={"consequences": ["synonymous_variant"]})
    assert "splice_region_variant" in [row["consequence"] for row in result["records"]]
    with browser.new_page() as page:
        page.goto(f"{service.url}/#token={service.token}")
        search_target(page, "ABC1")
        page.get_by_label("Show").select_option("Synonymous")
        expected = [f"chr17:{row['position']} A>G" for row in result["records"]]
        expect(page.locator("#records tbody a")).to_have_text(expected)


def test_recent_joins_a_search_across_a_delay_and_the_end_of_a_page(own_page, service):
    page = own_page

    def submit_query(**fields):
        assert service.send_request("POST", "/v1/queries", fields, page.token).status == 200

    submit_query(kind="count", **REGION_QUERY)
    # Longer than the 5 s of 0.4, as after an election.
    page.wait_for_timeout(6000)
    submit_query(kind="records", **REGION_QUERY)
    for _ in range(99):
        submit_query(kind="exists", assembly="GRCh38", target="chr17:101:A:C")
    page.get_by_role("link", name="Recent").click()
    expect(page.locator("#recent tbody tr")).to_have_count(99)
    page.get_by_role("button", name="Show older queries").click()
    expect(page.locator("#recent tbody tr")).to_have_count(100)
    assert page.locator("#recent tbody a").last.get_attribute("href").count("query=") == 2


def test_double_click_on_waiting_submits_one_search(own_page, service):
    page = own_page
    search_target(page, "chr17:101-102", "degraded")
    expect(page.locator("#records")).to_contain_text("at the complete sites")
    page.get_by_role("button", name="Wait for these sites").dblclick(delay=60)
    expect(page.locator("#records")).to_contain_text("Reading the sites")
    page.get_by_role("button", name="Cancel").click()
    expect(page.locator("#verdict h2 .state")).to_have_text("Cancelled")
    page.get_by_role("link", name="Recent").click()
    expect(page.locator("#recent tbody tr")).to_have_count(2)


def test_watched_list_shows_its_variants(own_page, service):
    query = {"kind": "count", "assembly": "GRCh38", "variants": ["chr17:101:A:C", "chr17:102:C:A"]}
    service.send_request("POST", "/v1/watches", {"query": query}, own_page.token)
    own_page.get_by_role("link", name="Watches").click()
    own_page.get_by_text("2 variants").click()
    expect(own_page.get_by_text("chr17:102:C:A")).to_be_visible()


def test_monitor_has_only_links_that_work(page, service):
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, service.administer("POST", "/v1/tokens", {"user": "page-monitor", "role": "monitor"})["token"])
    expect(page.locator("nav a")).to_have_text(["Status", "API"])


def test_ended_session_says_so(own_page, service):
    expect(own_page.get_by_role("link", name="Recent")).to_be_visible()
    assert service.send_request("DELETE", f"/v1/tokens/{own_page.token_id}", None, service.admin_token).status == 204
    own_page.goto(f"{service.url}/#view=recent")
    expect(own_page.get_by_role("alert")).to_contain_text("session has expired")


def test_header_of_a_table_does_not_cover_the_focused_link(page):
    search_target(page, "chr17:2001-3000")
    links = page.locator("#records tbody a")
    links.nth(40).evaluate("link => { link.focus(); scrollBy(0, link.getBoundingClientRect().top - 45); }")
    page.keyboard.press("Shift+Tab")
    expect(links.nth(39)).to_be_focused()
    header = page.locator("#records th").first.bounding_box()
    assert links.nth(39).bounding_box()["y"] >= header["y"] + header["height"]
