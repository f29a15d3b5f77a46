"""The directories, the backup and the summary that earlier versions wrote, after all of their nodes were killed."""

import json
import os
import subprocess
import time
from pathlib import Path

import pytest
from create_fixture import QUERIES, submit_query
from deployment import ADMIN_TOKEN, FIRST_PORT, SITE_ADDRESSES, Deployment, call_api, send_request, wait_until

BINARY = os.environ.get("FEDVAR_BINARY", str(Path(__file__).parents[2] / "target/debug/fedvar"))


def open_archive(directory, name):
    subprocess.run(["tar", "-xf", Path(__file__).with_name(name)], cwd=directory, check=True)
    return Deployment(BINARY, directory)


@pytest.fixture
def deployment(tmp_path, request):
    with open_archive(tmp_path, getattr(request, "param", "cluster-0.1.tar.xz")) as deployment:
        yield deployment


def assert_superset(actual, expected, path):
    """Allows only additional fields."""
    if isinstance(expected, dict):
        for name, value in expected.items():
            assert name in actual, f"{path}.{name}"
            assert_superset(actual[name], value, f"{path}.{name}")
    elif isinstance(expected, list):
        for index, (actual_item, expected_item) in enumerate(zip(actual, expected, strict=True)):
            assert_superset(actual_item, expected_item, f"{path}[{index}]")
    else:
        assert actual == expected, path


def replace_audit_cursor(path, last_page, expected):
    """The cursors of earlier releases are invalid. Returns `path` with today's cursor of `last_page`."""
    assert send_request("GET", path)[0] == 400
    route = path.partition("?")[0]
    limit = len(expected["responses"][route]["entries"]) - len(last_page["entries"])
    return f"{route}?cursor={call_api('GET', f'{route}?limit={limit}')['next_cursor']}"


def remove_from_frequencies(result):
    """Returns a result of version 0.1 as it is today, when only its carriers are called."""
    if isinstance(result, list):
        return list(map(remove_from_frequencies, result))
    if not isinstance(result, dict):
        return result
    result = {name: remove_from_frequencies(value) for name, value in result.items()}
    if "called_sample_count" in result:
        count = result["carrier_count"]
        result["allele_number"] -= 2 * (result["called_sample_count"] - count)
        result |= {"called_sample_count": count, "off_target_carrier_count": count}
        result |= {"unlisted_sample_count": 0, "carrier_frequency": None, "allele_frequency": None}
    return result


def check_summarized_answers(expected):
    """Repeats the queries that version 0.1 answered from its summary at site s1."""
    for query, query_id in zip(QUERIES, expected["ids"], strict=False):
        actual = call_api("GET", f"/v1/queries/{submit_query({**query, 'timeout_s': 100})}?wait=100")["result"]
        result = expected["responses"][f"/v1/queries/{query_id}"]["result"]
        # An entry no longer repeats these from its list, and its error message can be reworded.
        for entry in result.get("variants", []):
            entry.pop("unconsulted_datasets", None)
            entry.get("error", {}).pop("message", None)
        # A dataset of version 0.1 is unverified, so it supports no "absent".
        for answer in [result, *result.get("variants", [])]:
            if answer.get("exists") is False:
                answer.update(exists=None, verdict_reasons=["unverified_datasets"])
        assert_superset(actual, remove_from_frequencies(result), str(query))


def kill_during_upgrade(deployment):
    """Kills all coordinators while they convert their logs, and then while they import the queries."""
    directory = deployment.directory
    for has_started in [
        lambda: "migrating" in (directory / "c0.log").read_text(),
        lambda: any(directory.glob("c?/results/[0-9a-f]*")),
    ]:
        deployment.start_coordinators()
        deadline = time.monotonic() + 120
        while not has_started():
            assert time.monotonic() < deadline
            time.sleep(0.0002)
        deployment.kill_nodes("c0", "c1", "c2")


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_directories_open_whole(deployment, is_interrupted):
    expected = json.loads((deployment.directory / "expected.json").read_text())
    # The summary of version 1 is ignored.
    expected["responses"]["/v1/datasets"]["datasets"][0]["is_summarized"] = False
    # The upgrade rewrites each dataset without the exact positions of its files, which raises its version.
    versions = [dataset.pop("version") for dataset in expected["responses"]["/v1/datasets"]["datasets"]]
    if is_interrupted:
        kill_during_upgrade(deployment)
    deployment.start_coordinators()
    deployment.wait_for_coordinators()
    for index in range(3):
        for path, body in expected["responses"].items():
            if "/audit?cursor=" in path:
                path = replace_audit_cursor(path, body, expected)
            assert_superset(call_api("GET", path, index=index), body, path)
        datasets = call_api("GET", "/v1/datasets", index=index)["datasets"]
        assert all(dataset["version"] >= version for dataset, version in zip(datasets, versions, strict=True))
        assert send_request("GET", f"/v1/queries/{expected['expired_id']}", index=index)[0] == 410
        options = {"token": expected["token"], "index": index}
        assert submit_query(QUERIES[1], headers={"Idempotency-Key": "1"}, **options) == expected["ids"][1]
        listed_ids = {query["id"] for query in call_api("GET", "/v1/queries", **options)["queries"]}
        assert listed_ids == set(expected["ids"][: len(QUERIES)])
    for site in SITE_ADDRESSES:
        deployment.start_site(site)
    deployment.start_worker()
    document = call_api("GET", f"/v1/queries/{expected['running_id']}?wait=100")
    assert (document["state"], document["result"]["carrier_count"]) == ("complete", 4)
    check_summarized_answers(expected)
    wait_until(lambda: not any(deployment.directory.glob("c?/ledger/chunks")))


@pytest.mark.parametrize("deployment", ["damaged-segments-0.2.tar.xz"], indirect=True)
def test_segments_with_appends_after_a_rewrite_open_whole(deployment):
    expected = json.loads((deployment.directory / "expected.json").read_text())
    deployment.start_coordinators()
    deployment.wait_for_coordinators()
    for index in range(3):
        for path, body in expected["responses"].items():
            assert_superset(call_api("GET", path, index=index), body, path)
        assert send_request("GET", f"/v1/queries/{expected['erased_id']}", index=index)[0] == 410
    page = call_api("GET", "/v1/audit")
    assert not page.get("gaps")
    assert all(body["id"] in str(page["entries"]) for body in expected["responses"].values())
    wait_until(lambda: call_api("GET", "/v1/status")["storage"]["under_replicated_segment_count"] == 0)
    assert call_api("GET", "/v1/status")["storage"]["lost_segment_count"] == 0


@pytest.mark.parametrize("uses_command", [False, True])
def test_backup_restores_its_catalog(deployment, uses_command):
    expected = json.loads((deployment.directory / "expected.json").read_text())
    subprocess.run("rm -r c?", shell=True, cwd=deployment.directory, check=True)
    deployment.start_coordinators()
    deployment.wait_for_coordinators()
    if uses_command:
        environment = os.environ | {"FEDVAR_URL": f"http://127.0.0.1:{FIRST_PORT + 3}", "FEDVAR_TOKEN": ADMIN_TOKEN}
        subprocess.run([BINARY, "admin", "restore", deployment.directory / "backup"], env=environment, check=True)
    else:
        call_api("PUT", "/v1/backup", (deployment.directory / "backup").read_bytes())
    for path in ["/v1/sites", "/v1/assemblies", "/v1/tokens"]:
        assert_superset(call_api("GET", path), expected["responses"][path], path)
    assert [dataset["id"] for dataset in call_api("GET", "/v1/datasets")["datasets"]] == list(SITE_ADDRESSES)
    assert send_request("GET", "/v1/identity", token=expected["token"])[0] == 401
    call_api("POST", "/v1/recovery/confirm", {"keep_tokens": True})
    assert call_api("GET", "/v1/identity", token=expected["token"])["user"] == "alice"
    # A backup of version 0.1 has no queries and no audit log, and the restored cluster says so.
    assert {send_request("GET", f"/v1/queries/{query_id}")[0] for query_id in expected["ids"]} == {410}
    page = call_api("GET", "/v1/sites/s1/audit")
    assert (page["entries"], [gap["start"][:4] for gap in page["gaps"]]) == ([], ["1970"])
    deployment.start_site("s1")
    deployment.start_worker()
    result = expected["responses"][f"/v1/queries/{expected['ids'][2]}"]["result"]
    assert_superset(
        call_api("GET", f"/v1/queries/{submit_query({**QUERIES[2], 'timeout_s': 100}, 100)}")["result"],
        result,
        "result",
    )


@pytest.mark.parametrize("deployment", ["cluster-0.1.tar.xz", "purged-log-0.2.tar.xz"], indirect=True)
def test_erasure_after_upgrade(deployment):
    # The start of the zstd frame in which the archive has the rows of chr1:1-900 at site s1.
    frame_prefix = bytes.fromhex("28b52ffd607302b50600e2ca")

    def find_files_with_rows():
        return [
            path
            for path in deployment.directory.glob("c?/ledger/**/*")
            if path.is_file() and frame_prefix in path.read_bytes()
        ]

    def get_storage_status():
        return call_api("GET", "/v1/status")["storage"]

    assert any(path.parent.name == "log" for path in find_files_with_rows())
    deployment.start_coordinators()
    deployment.wait_for_coordinators()
    wait_until(lambda: not get_storage_status()["is_importing"])
    for path in ("datasets/s1", "sites/s1", "sites/s1/results"):
        call_api("DELETE", f"/v1/{path}")
    wait_until(lambda: get_storage_status()["pending_rewrite_segment_count"] == 0)
    deployment.kill_nodes("c0", "c1", "c2")
    assert not find_files_with_rows()
    deployment.start_coordinators()
    deployment.wait_for_coordinators()
    assert "s1" not in [site["id"] for site in call_api("GET", "/v1/sites")["sites"]]
