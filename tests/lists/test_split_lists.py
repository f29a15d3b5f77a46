"""A list that the clients split has the answer and the exports of one query."""

import json

import fedvar
import pyarrow.parquet
import pytest
import urllib3
from support.federation import format_snv
from support.sample_data import write_dataset

# The exome covers positions 90-110 and 900-1000. 17-101-AC-GA has a related variant.
LISTS = [
    ["17-101-A-C", "17-102-C-T", "17-2001-A-C", "nonsense", "17-102-C-T"],
    ["17-905-A-C", "17-101-A-C", "17-101-AC-GA"],
    ["17-101-AC-GA", "17-101-A-C", "17-905-A-C"],
    ["17-2001-A-G", "17-2005-A-G", "17-101-A-T"],
]


def select_answer(document):
    sites = [{name: site[name] for name in ("id", "state", "exists", "sample_count")} for site in document["sites"]]
    return [sites, *(document[name] for name in ("state", "incomplete_sites", "result"))]


def read_export(result, path):
    result.save(path)
    return path.read_text().replace(result.id, "ID")


@pytest.mark.parametrize("variants", LISTS)
def test_parts_give_the_answer_of_one_query(service, client, tmp_path, monkeypatch, variants):
    whole = client.count(variants, assembly="GRCh38", include_datasets=True)
    monkeypatch.setattr(fedvar.client, "MAX_LIST_LENGTH", 2)
    split = client.count(variants, assembly="GRCh38", include_datasets=True)
    assert select_answer(split.document) == select_answer(whole.document)
    process = service.run_command("--id", split.id, "--format", "json")
    assert select_answer(json.loads(process.stdout)) == select_answer(whole.document)
    for format in ("tsv", "vcf"):
        expected = read_export(whole, tmp_path / f"a.{format}")
        assert read_export(split, tmp_path / f"a.{format}") == expected
        assert service.run_command("--id", split.id, "--format", format).stdout.replace(split.id, "ID") == expected
    contents = []
    for result in (whole, split):
        result.save(tmp_path / "a.parquet")
        file = pyarrow.parquet.ParquetFile(tmp_path / "a.parquet")
        contents.append((file.read().to_pylist(), file.metadata.metadata | {b"fedvar.query_id": None}))
    assert contents[0] == contents[1]


def test_parts_of_a_record_list_give_each_row_once(service, client):
    parts = [["17-2001-A-C", "17-101-A-G"], ["17-101-A-C", "17-102-C-T", "17-101-A-G"]]
    expected = select_answer(service.run_query(kind="records", variants=parts[0] + parts[1]))
    query_id = ",".join(service.run_query(kind="records", variants=part)["id"] for part in parts)
    assert select_answer(json.loads(service.run_command("--id", query_id, "--format", "json").stdout)) == expected
    assert select_answer(client.get_result(query_id).document) == expected


def test_command_line_splits_a_record_list(service, tmp_path):
    (tmp_path / "list.txt").write_text("17-102-C-T\n" * 250_000 + "17-101-A-G\n")
    token = service.administer("POST", "/v1/tokens", {"user": "long-list"})["token"]
    process = service.run_command(
        "records", "--variants-file", tmp_path / "list.txt", "--format", "vcf", "--token", token
    )
    assert [line.split()[1] for line in process.stdout.splitlines() if line[0] != "#"] == ["101", "102"], process.stderr


def test_id_releases_every_part(service, client):
    for release_records in (client.release_records, lambda text: service.run_command("--id", text, "--release")):
        ids = [service.run_query(kind="records", variants=[text])["id"] for text in ("17-101-A-G", "17-102-C-T")]
        release_records(",".join(ids))
        assert [service.send_request("GET", f"/v1/queries/{part_id}/records").status for part_id in ids] == [410, 410]


def test_other_questions_are_not_joined(service, client):
    documents = [service.run_query(kind="count", variants=["17-101-A-G"], sites=[site]) for site in "ab"]
    query_id = ",".join(document["id"] for document in documents)
    assert "not parts of one list" in service.run_command("--id", query_id).stderr
    with pytest.raises(ValueError, match="not parts of one list"):
        client.get_result(query_id)


def test_site_that_fails_in_a_later_part_is_in_no_part(service, client, tmp_path):
    (service.directory / "split.tsv").write_text("sample\tstatus\nperson0\taffected\n")
    resources = {"assemblies/split": {"allow_missing_reference": True}}
    for name, site, contig in [("split-1", "a", "chr1"), ("split-2", "b", "chr1"), ("split-3", "b", "chr2")]:
        write_dataset(service.directory / f"{name}.vcf", [(100, "A", "G", ".", "0/1")], contig)
        dataset = {"site": site, "assembly": "split", "files": [{"path": f"{name}.vcf.gz"}], "whole_genome": True}
        resources[f"datasets/{name}"] = dataset | {
            "samples_path": "split.tsv",
            "min_cohort_size": 1,
            "queryable_columns": ["status"],
        }
    variants = ["1-100-A-G", *["1-100-A-C"] * 9_999, "2-100-A-G"]
    (tmp_path / "list.txt").write_text("\n".join(variants))
    with service.register_temporarily(resources):
        (service.directory / "split-3.vcf.gz").unlink()
        options = ["--assembly", "split", "--group-by", "status", "--format", "json"]
        process = service.run_command("count", "--variants-file", tmp_path / "list.txt", *options)
        result = client.count(variants, assembly="split", group_by=["status"], allow_partial=True)
    for document in (json.loads(process.stdout), result.document):
        carried, uncarried = document["result"]["variants"][:2]
        assert (document["incomplete_sites"], carried["carrier_count"]) == (["b"], 1)
        assert uncarried["verdict_reasons"] == ["incomplete_sites"]
        assert "skipped_sites" not in document["sites"][1]["reason"]


def test_python_export_names_the_row_of_an_error(client, spreadsheet, tmp_path):
    result = client.count(client.read_variants(spreadsheet), assembly="GRCh38")
    assert result.to_pandas().error[7].startswith("row 10,")
    for format in ("tsv", "vcf", "json"):
        text = read_export(result, tmp_path / f"a.{format}")
        assert "row 10," in text and "variants[" not in text


def test_people_of_datasets_that_cover_different_parts_add_up(service, client, monkeypatch):
    resources = {"assemblies/disjoint": {"allow_missing_reference": True}}
    for contig in ("chr1", "chr2"):
        write_dataset(service.directory / f"disjoint-{contig}.vcf", [(100, "A", "G", ".", "0/1")], contig)
        dataset = {"site": "a", "assembly": "disjoint", "files": [{"path": f"disjoint-{contig}.vcf.gz"}]}
        resources[f"datasets/disjoint-{contig}"] = dataset | {"whole_genome": True}
    with service.register_temporarily(resources):
        whole = client.count(["1-100-A-G", "2-100-A-G"], assembly="disjoint")
        monkeypatch.setattr(fedvar.client, "MAX_LIST_LENGTH", 1)
        joined = client.count(["1-100-A-G", "2-100-A-G"], assembly="disjoint")
        document = json.loads(service.run_command("--id", joined.id, "--format", "json").stdout)
        assert joined.sample_count == document["result"]["sample_count"] == whole.sample_count == 2


def test_stored_request_shows_its_skipped_sites(service):
    document = service.run_query(kind="count", variants=["17-101-A-G"], skipped_sites=["b"])
    assert document["query"]["skipped_sites"] == ["b"]
    for path, token in [
        (f"queries/{document['id']}", service.token),
        ("queries", service.token),
        ("audit/export?user=researcher", service.admin_token),
    ]:
        headers = {"Authorization": f"Bearer {token}", "User-Agent": urllib3.util.SKIP_HEADER}
        text = urllib3.request("GET", f"{service.url}/v1/{path}", headers=headers, timeout=60).data.decode()
        assert document["id"] in text and '"skipped_sites"' in text, path


def test_value_of_people_is_looked_for_in_datasets_without_the_contig(service):
    resources = {"assemblies/values": {"allow_missing_reference": True}}
    for status, site, contig in [("affected", "a", "chr1"), ("unaffected", "b", "chr2")]:
        name = f"values-{status}"
        write_dataset(service.directory / f"{name}.vcf", [(100, "A", "G", ".", "0/1")], contig)
        (service.directory / f"{name}.tsv").write_text(f"sample\tstatus\nperson0\t{status}\n")
        dataset = {"site": site, "assembly": "values", "files": [{"path": f"{name}.vcf.gz"}], "whole_genome": True}
        resources[f"datasets/{name}"] = dataset | {
            "samples_path": f"{name}.tsv",
            "min_cohort_size": 1,
            "queryable_columns": ["status"],
        }
    query = {"kind": "count", "assembly": "values", "variant": "1-100-A-G"}
    with service.register_temporarily(resources):
        valid = service.run_query(**query, people={"status": ["affected", "unaffected"]})
        misspelled = service.run_query(**query, people={"status": ["affected", "unaffected", "unafected"]})
    assert valid["result"]["carrier_count"] == 1
    assert misspelled["error"]["code"] == "unknown_value" and "unafected" in misspelled["error"]["message"]


def test_combined_list_of_over_32_mib_is_refused(federation):
    federation.add_dataset(federation.write_vcf("lab", "P1", [format_snv(100)]))
    entry = "chr1-100-A-G" + " ALSO=NM_000001.2(ABC1):c.1234+56A>G" * 4
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        assert client.count([entry], combine="any", assembly="GRCh38")
        with pytest.raises(fedvar.ApiError) as refusal:
            client.count([entry] * 220_000, combine="any", assembly="GRCh38")
    assert refusal.value.status == 413
