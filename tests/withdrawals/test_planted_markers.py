"""Markers in patients' files appear only where the members' guide says that such data is stored or shown."""

from support.federation import start_federation
from support.planted_markers import (
    PATHS,
    find_markers,
    find_stored_markers,
    read_as_other_roles,
    refuse_registrations,
    register_patients,
    use_features,
    write_sheet,
)
from support.polling import wait_until
from support.stored_bytes import read_contents


def test_markers_are_only_where_the_guide_lists_them(tmp_path, monkeypatch):
    monkeypatch.setenv("FEDVAR_LOG", "debug,hyper_util=info,reqwest=info")
    with start_federation(tmp_path) as federation, federation.start_site("b"):
        service = federation.service
        service.administer("PATCH", "/v1/sites/b", {"cache_ttl_s": 60})
        register_patients(federation)
        body = {"query": {"kind": "count", "assembly": "GRCh38", "region": "chr1"}}
        watch_path = "/v1/watches/" + service.send_request("POST", "/v1/watches", body).json()["id"]
        wait_until(lambda: service.send_request("GET", watch_path).json()["state"] == "active")
        write_sheet(federation, 0)
        federation.add_dataset("--manifest", "files.tsv", whole_genome=False)
        federation.add_dataset("--summary", "summary", dataset_id="summary", site_id="b", whole_genome=False)
        wait_until(lambda: service.send_request("GET", "/v1/watch-events").json()["events"])
        responses = [service.send_request("GET", "/v1/watch-events").data, *use_features(federation)]
        refuse_registrations(federation)
        (federation.directory / f"{PATHS[3]}.vcf.gz").unlink()
        responses += [*use_features(federation), *read_as_other_roles(federation)]
        assert b"(withheld) does not exist" in b"".join(responses)
        assert [(response, markers) for response in responses if (markers := find_markers(response))] == []

        federation.run_command("admin", "backup", "backup")
        (coordinator,) = federation.get_nodes("coordinator")
        contents = read_contents([tmp_path / "backup", *(tmp_path / "cluster").rglob("*")])

    assert PATHS[0].encode() in contents[tmp_path / "backup"]
    assert any(b"rejected a dataset" in content for content in contents.values())
    assert find_stored_markers(contents, [tmp_path / "backup", coordinator["data_directory"]]) == {}
