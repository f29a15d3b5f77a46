"""The page shows each answer with its own verdict, time, people and groups."""

import pytest
from playwright.sync_api import expect
from support.browser import search_target, sign_in
from support.sample_data import write_dataset


@pytest.fixture(scope="module", autouse=True)
def two_contigs(service):
    (service.directory / "pair.tsv").write_text(
        "sample\tstatus\n" + "".join(f"person{index}\tcase\n" for index in range(3))
    )
    resources = {"assemblies/pair": {"allow_missing_reference": True}}
    for contig, positions in {"chr2": [100, 300], "chr10": [200]}.items():
        records = [(position, "A", "G", ".", "0/1 0/0 ./.") for position in positions]
        write_dataset(service.directory / f"pair-{contig}.vcf", records, contig)
        dataset = {"site": "a", "assembly": "pair", "files": [{"path": f"pair-{contig}.vcf.gz"}], "whole_genome": True}
        resources[f"datasets/pair-{contig}"] = dataset | {
            "samples_path": "pair.tsv",
            "min_cohort_size": 1,
            "queryable_columns": ["status"],
        }
    with service.register_temporarily(resources):
        yield


def open_queries(page, service, *requests):
    page.goto(f"{service.url}/#" + "&".join(f"query={service.run_query(**request)['id']}" for request in requests))
    return page.locator("#verdict")


def test_frequencies_have_their_denominators(page):
    verdict = search_target(page, "2-100-A-G", "pair")
    expect(verdict).to_contain_text("1 carrier among 2 of 3 covered people")
    expect(verdict).to_contain_text("Allele frequency25.0% of 4")


def test_back_shows_the_time_of_an_answer(page):
    expect(search_target(page, "17-101-A-C")).to_contain_text("Absent")
    expect(search_target(page, "17-101-A-G")).to_contain_text("Present")
    expect(page.locator("#earlier-answer")).to_have_count(0)
    page.go_back()
    expect(page.locator("#earlier-answer")).to_contain_text("earlier answer, from ")


def test_recent_keeps_other_lists_apart(page, service):
    service.run_query(kind="count", variants=["17-101-A-C", "17-102-C-A"])
    service.run_query(kind="records", variants=["17-101-A-G", "17-102-C-T"])
    page.get_by_role("link", name="Recent").click()
    page.locator("#recent tbody a").first.click()
    expect(page.locator("#verdict h2")).to_contain_text("2 present")


def test_absent_count_is_not_shown_above_records(page, service):
    requests = [{"kind": "count", "region": "chr17:103-104"}, {"kind": "records", "region": "chr17:101-104"}]
    expect(open_queries(page, service, *requests).locator("h2")).to_contain_text("Present")


def test_groups_of_a_region_can_be_downloaded(page, service):
    request = {"kind": "records", "assembly": "pair", "region": "chr2"}
    open_queries(page, service, request | {"kind": "count", "group_by": ["status"]}, request)
    with page.expect_download() as download:
        page.get_by_role("button", name="Groups as TSV").click()
    assert "status=case" in download.value.path().read_text()


def test_sorting_by_variant_keeps_contigs_apart(page, service):
    open_queries(page, service, {"kind": "records", "assembly": "pair", "regions": ["chr2", "chr10"]})
    page.locator("#records").get_by_role("button", name="Variant").click()
    expect(page.locator("#records tbody a")).to_have_text(["chr10:200 A>G", "chr2:300 A>G", "chr2:100 A>G"])


def test_new_filter_shows_the_first_page(page):
    search_target(page, "chr17")
    page.get_by_role("button", name="Next").click()
    page.get_by_label("Filter rows").fill("A>C")
    expect(page.locator("#records")).to_contain_text("Rows 1 to 100 of 250")


def test_search_repeats_an_upload_with_other_options(page, spreadsheet):
    page.locator("input[type=file]").set_input_files(spreadsheet)
    page.get_by_role("button", name="Send the list").click()
    expect(page.locator("#verdict")).to_contain_text("250 present")
    page.get_by_label("PASS only").check()
    page.get_by_role("button", name="Search", exact=True).click()
    expect(page.locator("#verdict")).to_contain_text("panel.csv; PASS only")


def test_busy_notice_ends_with_its_user(page, service):
    body = {"error": {"message": "user researcher has used the budget"}}
    page.route("**/v1/queries?*", lambda route: route.fulfill(status=429, headers={"Retry-After": "2880"}, json=body))
    search_target(page, "17-101-A-G")
    expect(page.locator("#notice")).to_contain_text("budget")
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, service.admin_token)
    expect(page.locator("#notice")).to_have_count(0)
