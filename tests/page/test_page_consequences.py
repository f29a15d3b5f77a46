"""The gene view names and filters consequences."""

from playwright.sync_api import expect
from support.browser import search_target


def test_gene_table_has_the_consequences_of_the_api_and_filters_by_them(page, service):
    rows = service.run_query(kind="records", gene="ABC1", include_consequences=True)["result"]["records"]
    search_target(page, "ABC1")
    records = page.locator("#records")
    terms = [row["consequence"].removesuffix("_variant").replace("_", " ") for row in rows]
    expect(records.locator("tbody td:nth-child(3)")).to_have_text(terms)
    expect(records.locator("tbody td:nth-child(2)")).to_have_text([row["hgvs_p"] or row["hgvs_c"] for row in rows])
    expect(records.locator(".legend")).to_contain_text("Loss of function")
    page.get_by_label("Show").select_option("Other")
    expect(records.locator("tbody td:nth-child(3)")).to_have_text(["intron"])

    page.get_by_text("Filters and groups").click()
    page.get_by_label("Consequence").select_option("lof")
    page.get_by_role("button", name="Search", exact=True).click()
    expect(page.locator("#verdict .scope")).to_contain_text("consequences: lof")


def test_variant_names_its_gene_and_its_protein_change_can_be_searched(page, service):
    result = service.run_query(kind="count", variant="chr17:101:A:G", include_consequences=True)["result"]
    search_target(page, "chr17:101:A:G")
    expect(page.locator("#consequence")).to_contain_text(f"ABC1 NM_000001.2:{result['hgvs_c']} {result['hgvs_p']}")
    target = f"ABC1 {result['hgvs_p']}"
    search_target(page, target)
    expect(page.locator("#records tbody a")).to_have_text(["chr17:101 A>G"])
    page.reload()
    expect(page.get_by_label("Variant, region or gene")).to_have_value(target)
