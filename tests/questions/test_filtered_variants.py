"""Every interface says that the filter left a queried variant out, and gives no counts for it."""

import json
from http.client import HTTPConnection

import fedvar
import pytest
from playwright.sync_api import expect
from support.browser import search_target

# An SNV with three carriers.
VARIANT = "chr17:101:A:G"
FILTER = {"variant_types": ["INDEL"]}


def test_python_result_is_not_false(client):
    result = client.count(VARIANT, assembly="GRCh38", filter=FILTER)
    assert (result.carrier_count, result.unlisted_sample_count, result.allele_frequency) == (None, None, None)
    assert {(site["exists"], site["carrier_count"]) for site in result.sites} == {(None, None)}
    with pytest.raises(fedvar.UnknownAnswerError, match="filtered"):
        bool(result)
    row = result.to_pandas().iloc[0]
    assert row["verdict_reasons"] == "filtered"
    assert row[["carrier_count", "allele_number", "unlisted_sample_count", "allele_frequency"]].isna().all()


def test_command_line_and_vcf_have_no_counts(service):
    arguments = ["count", VARIANT, "--filter", "max_carrier_frequency=0.01"]
    process = service.run_command(*arguments, "--by-site")
    assert process.returncode == 4 and "filtered" in process.stdout
    assert "unlisted" not in process.stdout and "no hit" not in process.stdout
    info = service.run_command(*arguments, "--format", "vcf").stdout.split()[-1]
    assert info == "VERDICT=inconclusive;PEOPLE=9;REASONS=filtered"


def test_client_without_user_agent_gets_every_reason(service):
    query_id = service.run_query(kind="count", variants=[VARIANT], filter=FILTER)["id"]
    connection = HTTPConnection(service.url.removeprefix("http://").rstrip("/"))
    connection.request("GET", f"/v1/queries/{query_id}", headers={"Authorization": f"Bearer {service.token}"})
    result = json.load(connection.getresponse())["result"]
    connection.close()
    assert result["verdict_reasons"] == result["variants"][0]["verdict_reasons"] == ["filtered"]


def test_page_names_the_filter_of_an_earlier_search(page):
    page.get_by_text("Filters and groups").press("Enter")
    page.get_by_label("Variant type").select_option("INDEL")
    expect(search_target(page, "ABC1")).to_contain_text("Present")
    verdict = search_target(page, VARIANT)
    expect(verdict).to_contain_text("An option leaves out a carrier or a variant")
    expect(verdict).not_to_contain_text("No carrier")
    expect(page.locator(".site")).to_have_text(["afiltered", "bfiltered"])
