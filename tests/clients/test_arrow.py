"""Arrow has the table and the metadata of Parquet."""

import fedvar
import pyarrow.ipc
import pyarrow.parquet
import pytest
import urllib3

MEDIA_TYPE = "application/vnd.apache.arrow.file"
REQUESTS = [
    {"kind": "records", "region": "17:1-3000"},
    {"kind": "records", "region": "17:1-3000", "limit": 2},
    {"kind": "records", "region": "17:5-6"},
    {"kind": "count", "variants": ["17-101-A-G", "17-2001-A-G", "nonsense"]},
    {"kind": "records", "variants": ["17-101-A-G", "17-2001-A-G"], "site_detail": "hits"},
    {"kind": "count", "variant": "17-101-A-G", "skipped_sites": ["b"]},
]


def submit_query(service, request, wait_s=50):
    headers = {"Authorization": f"Bearer {service.token}", "Accept": f"{MEDIA_TYPE}, application/json"}
    url = f"{service.url}/v1/queries?wait={wait_s}"
    return urllib3.request("POST", url, json={"assembly": "GRCh38"} | request, headers=headers)


def read_parquet(result, directory):
    result.save(directory / "expected.parquet")
    file = pyarrow.parquet.ParquetFile(directory / "expected.parquet")
    return file.read().replace_schema_metadata(file.metadata.metadata)


@pytest.mark.parametrize("request_fields", REQUESTS)
def test_arrow_equals_parquet(service, client, tmp_path, request_fields):
    response = submit_query(service, request_fields)
    assert response.headers["Content-Type"] == MEDIA_TYPE
    result = client.get_result(response.headers["Content-Location"].rsplit("/")[-1], allow_partial=True)
    expected = read_parquet(result, tmp_path)
    service.run_command("--id", result.id, "--output", tmp_path / "answer.arrow")
    files = [pyarrow.ipc.open_file(source).read_all() for source in (response.data, tmp_path / "answer.arrow")]
    for table in (*files, result.to_arrow()):
        assert (table.to_pylist(), table.schema.metadata) == (expected.to_pylist(), expected.schema.metadata)
        assert table.schema.types == expected.schema.types
        assert table.schema.metadata[b"fedvar.state"].decode() == result.state


def test_running_query_and_error_stay_json(service):
    running = submit_query(service, {"kind": "count", "assembly": "degraded", "variant": "17-101-A-G"}, wait_s=0)
    assert running.json()["id"] in running.headers["Content-Location"]
    assert "error" in submit_query(service, {"kind": "count", "variant": "nonsense"}).json()


def test_split_list_is_one_table(client, tmp_path, monkeypatch):
    monkeypatch.setattr(fedvar.client, "MAX_LIST_LENGTH", 2)
    result = client.count(["17-101-A-G", "17-2001-A-G", "nonsense"], assembly="GRCh38")
    table, expected = result.to_arrow(), read_parquet(result, tmp_path)
    assert (table.to_pylist(), table.schema.metadata) == (expected.to_pylist(), expected.schema.metadata)
    assert table["error"][2].as_py().startswith("variants[2]")
