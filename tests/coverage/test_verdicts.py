"""A complete answer that is inconclusive is "absent" in no interface."""

import fedvar
import pytest
from playwright.sync_api import expect
from support.browser import search_target


@pytest.mark.parametrize(
    ("variant", "reason", "related"),
    [
        ("chr17:2001:ACGTA:CCGTC", "related_variants", "chr17:2005:A:C"),
        ("chr17:1210:C:<DEL>", "related_variants", "1201"),
    ],
)
def test_every_interface_shows_the_reason_and_the_related_variant(service, client, page, variant, reason, related):
    with pytest.raises(fedvar.UnknownAnswerError, match=f"{reason}.*{related}"):
        bool(client.exists(variant, assembly="GRCh38"))
    for format in ("table", "tsv", "vcf", "json"):
        process = service.run_command("count", variant, "--format", format)
        assert process.returncode == 4
        assert all(text in process.stdout for text in ("inconclusive", reason, related)), process.stdout
    response = service.send_request("GET", f"/beacon/v2/g_variants?assemblyId=GRCh38&genomicAlleleShortForm={variant}")
    assert response.status == 422 and reason in response.json()["error"]["errorMessage"]
    verdict = search_target(page, variant)
    expect(verdict.locator("h2 .state")).to_have_text("Inconclusive")
    verdict.get_by_role("link", name=related).click()
    expect(verdict.locator("h2 .state")).to_have_text("Present")


def test_inconclusive_entry_does_not_fail_a_list(service, tmp_path):
    (tmp_path / "list.txt").write_text("chr17:2001:ACGTA:CCGTC")
    process = service.run_command("exists", "--variants-file", tmp_path / "list.txt")
    assert process.returncode == 0 and "related: chr17:2001:A:C (1 carrier)" in process.stdout
