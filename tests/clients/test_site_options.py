"""`site_detail`, `exclude_sites` and `incomplete_reasons`."""

import fedvar
import pytest

TARGETS = [
    {"variant": "17-101-A-G"},
    {"variant": "17-2001-A-C"},
    {"variant": "17-2001-A-G"},
    {"region": "17:50-3000"},
    {"variants": ["17-101-A-G", "17-2001-A-C", "17-2001-A-G", "nonsense"]},
    {"variant": "17-101-A-G", "datasets": ["genome-a"]},
]


def count_datasets(result):
    """Returns `result` as the manual describes it for `hits` and `none`."""
    counted = {}
    for name, value in result.items():
        if name.endswith("_datasets"):
            name, value = name.removesuffix("s") + "_count", len(value)
        counted[name] = list(map(count_datasets, value)) if name == "variants" else value
    return counted


@pytest.mark.parametrize("kind", ["exists", "count", "records"])
@pytest.mark.parametrize("target", TARGETS)
def test_less_detail_changes_no_answer(service, kind, target):
    whole, hits, none = (service.run_query(kind=kind, site_detail=name, **target) for name in ("all", "hits", "none"))
    assert hits["result"] == none["result"] == count_datasets(whole["result"])
    assert hits["sites"] == [site for site in whole["sites"] if site["exists"]]
    assert (none["sites"], none["site_count"]) == ([], len(whole["sites"]))


def test_incomplete_site_has_its_reason_without_detail(service):
    request = {"kind": "count", "variant": "17-101-A-G", "skipped_sites": ["b"]}
    whole, none = (service.run_query(site_detail=name, **request) for name in ("all", "none"))
    assert whole["incomplete_reasons"] == none["incomplete_reasons"] == {"b": whole["sites"][1]["reason"]}
    assert (none["state"], none["incomplete_sites"]) == ("partial", ["b"])
    output = service.run_command("--id", none["id"]).stdout
    assert "1 of 2 are incomplete" in output and whole["sites"][1]["reason"] in output


def test_researcher_sees_no_path_in_a_reason(federation):
    federation.add_dataset(federation.write_vcf("patient7", "p", ["chr1 100 . A G . PASS . GT 0/1"]))
    (federation.directory / "patient7.vcf.gz").unlink()
    document = federation.run_query(variant="1-100-A-G", site_detail="none")
    assert "(withheld)" in document["incomplete_reasons"]["a"] and "patient7" not in str(document)
    document = federation.service.administer("GET", f"/v1/queries/{document['id']}", None)
    assert "patient7" in document["incomplete_reasons"]["a"]


def test_excluded_site_is_not_selected(service, client):
    expected = client.count("17-101-A-G", assembly="GRCh38", sites=["a"])
    result = client.count("17-101-A-G", assembly="GRCh38", exclude_sites=["b"])
    assert (result.document["result"], result.sites) == (expected.document["result"], expected.sites)
    assert "not_selected" in {dataset["reason"] for dataset in result.unconsulted_datasets}
    output = service.run_command("count", "17-101-A-G", "--exclude-sites", "b", "--format", "tsv").stdout
    assert '# exclude_sites: ["b"]' in output
    assert service.run_query(kind="count", variant="17-101-A-G", exclude_sites=["c"])["error"]["code"] == "unknown_site"


def test_clients_show_numbers_of_datasets(service, client):
    whole = client.count(["17-2001-A-C"], assembly="GRCh38")
    result = client.count(["17-2001-A-C"], assembly="GRCh38", site_detail="hits")
    assert result.variants[0].uncovered_dataset_count == whole.variants[0].uncovered_dataset_count == 1
    with pytest.raises(AttributeError, match="site_detail"):
        _ = result.variants[0].uncovered_datasets
    assert result.to_pandas()["uncovered_dataset_count"].tolist() == [1]
    assert "1 dataset" in service.run_command("count", "17-2001-A-C", "--site-detail", "none").stdout


def test_split_list_has_all_detail(client, monkeypatch):
    variants = ["17-101-A-G", "17-2001-A-C", "17-2001-A-G"]
    expected = client.count(variants, assembly="GRCh38")
    monkeypatch.setattr(fedvar.client, "MAX_LIST_LENGTH", 2)
    assert (
        client.count(variants, assembly="GRCh38", site_detail="hits").document["result"] == expected.document["result"]
    )
