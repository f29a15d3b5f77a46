"""The pickers of declared columns, and the options on calls."""

from playwright.sync_api import expect
from support.browser import search_target, sign_in
from support.federation import format_snv

ONTOLOGY = "\n".join(
    f"[Term]\nid: {term}\n"
    for term in ("HP:1\nname: Seizure", "HP:2\nname: Focal onset\nis_a: HP:1", "HP:3\nname: Ataxia")
)


def test_pickers_select_by_a_category_a_number_and_a_term(federation, browser):
    (federation.directory / "hp.obo").write_text(ONTOLOGY)
    columns = {
        "status": {"type": "category", "values": ["affected", "unaffected"]},
        "age": {"type": "number"},
        "phenotypes": {"type": "terms", "ontology_url": (federation.directory / "hp.obo").as_uri()},
    }
    for name, body in columns.items():
        federation.service.administer("PUT", f"/v1/columns/{name}", body)
    rows = ["p1 affected 60 HP:2", "p2 affected 60 HP:3", "p3 affected 20 HP:2", "p4 unaffected 60 HP:2"]
    federation.write_table("sheet.tsv", "sample status age phenotypes", *rows)
    path = federation.write_vcf("cohort", "p1 p2 p3 p4", [format_snv(100, "0/1 0/1 0/1 0/1")])
    federation.add_dataset(
        path, "--samples", "sheet.tsv", "--queryable-columns", ",".join(columns), "--min-cohort-size", 1
    )
    with browser.new_page() as page:
        page.goto(federation.service.url)
        sign_in(page, federation.service.token)
        page.get_by_text("Filters and groups").click()
        page.get_by_role("button", name="affected", exact=True).click()
        expect(search_target(page, "chr1:100:A:G")).to_contain_text("3 carriers")
        page.get_by_label("age at least").press_sequentially("40-60")
        page.get_by_text("Paste several variants").click()
        page.get_by_label("Pasted variants").fill("chr1:100:A:G")
        page.get_by_role("button", name="Answer the list").click()
        expect(page.get_by_label("age at least")).to_be_focused()
        page.get_by_label("age at least").fill("50")
        page.keyboard.press("Tab")
        expect(search_target(page, "chr1:100:A:G")).to_contain_text("2 carriers")
        page.get_by_label("Only people whose phenotypes is").fill("seiz")
        page.get_by_role("button", name="Seizure (HP:1)").click()
        verdict = search_target(page, "chr1:100:A:G")
        expect(verdict).to_contain_text("1 carrier")
        expect(verdict).to_contain_text("age: at least 50")
        page.get_by_label("Group by status").check()
        page.get_by_label("Answer", exact=True).select_option("exists")
        search_target(page, "chr1:100:A:G")
        expect(page.locator("#groups")).to_contain_text("affected")
        page.get_by_label("Only people whose status is").fill("afected")
        search_target(page, "chr1:100:A:G")
        expect(page.get_by_role("alert")).to_contain_text("afected")


def test_variant_shows_its_quality_and_the_form_selects_high_quality_calls(federation, browser):
    calls = "0/1:99:30:15,15 1/1:99:30:0,30 1/1:9:3:0,3 0/0:99:30:30,0"
    federation.add_dataset(
        federation.write_vcf("cohort", "p1 p2 p3 p4", [f"chr1 100 . A G . PASS . GT:GQ:DP:AD {calls}"])
    )
    with browser.new_page() as page:
        page.goto(federation.service.url)
        sign_in(page, federation.service.token)
        verdict = search_target(page, "chr1:100:A:G")
        for text in ("3 carriers", "Low-quality carriers1", "Filtering allele frequency"):
            expect(verdict).to_contain_text(text)
        page.get_by_label("High-quality calls").check()
        expect(search_target(page, "chr1:100:A:G")).to_contain_text("2 carriers")
        page.get_by_text("Filters and groups").click()
        page.get_by_label("Alleles in a carrier").select_option("2")
        expect(search_target(page, "chr1:1-200")).to_contain_text("1 carrier")


def test_mistyped_value_of_an_undeclared_column_is_refused(federation, browser):
    path = federation.write_vcf("cohort", "p1", ["chr1 100 . A G . PASS . GT 0/1"])
    federation.write_table("sheet.tsv", "sample clinic", "p1 north")
    federation.add_dataset(path, "--samples=sheet.tsv", "--queryable-columns=clinic")
    process = federation.run_command("query", "count", "chr1:100:A:G", "--people=clinic=nroth", check=False)
    assert (
        process.returncode != 0 and "nobody in the consulted datasets has the value" in process.stdout + process.stderr
    )
    with browser.new_page() as page:
        page.goto(federation.service.url)
        sign_in(page, federation.service.token)
        page.get_by_text("Filters and groups").click()
        page.get_by_label("Only people whose clinic is").fill("nroth")
        search_target(page, "chr1:100:A:G")
        expect(page.locator("body")).to_contain_text("nobody in the consulted datasets has the value")


def test_group_with_withheld_calls_shows_no_zero(federation, browser):
    """The only called case is homozygous, and the last control is a carrier."""
    calls = {"case": ["1/1", *["./."] * 4], "control": [*["0/0"] * 8, "0/1"]}
    people = [(f"{status}{index}", status, call) for status in calls for index, call in enumerate(calls[status])]
    names, statuses, genotypes = zip(*people, strict=True)
    federation.write_table("sheet.tsv", "sample status", *map(" ".join, zip(names, statuses, strict=True)))
    path = federation.write_vcf("cohort", " ".join(names), [format_snv(100, " ".join(genotypes))])
    federation.add_dataset(path, "--samples", "sheet.tsv", "--queryable-columns", "status")
    with browser.new_page() as page:
        page.goto(federation.service.url)
        sign_in(page, federation.service.token)
        page.get_by_text("Filters and groups").click()
        page.get_by_label("Group by status").check()
        search_target(page, "chr1:100:A:G")
        expect(page.locator("#groups").get_by_role("row", name="case")).to_contain_text("withheld")
        expect(page.locator("#groups").get_by_role("row", name="control")).to_contain_text("at least 1")
