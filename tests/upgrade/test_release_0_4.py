"""The watches, the waiting query and the datasets that `create_dataset_fixture.py` archived with fedvar 0.4."""

import json
import shutil

import pytest
from create_dataset_fixture import DATASETS, list_events, register_release
from deployment import call_api, wait_until
from test_outdated_data import get_result, iter_documents, mask_unknown_counts, start_upgraded_cluster
from test_upgrade import assert_superset, open_archive


def check_watch(expected):
    """The stored event is unchanged, and the next carrier gives exactly one more."""
    stored = {name: expected["watch"][name] for name in ("id", "label", "created_at", "state")}
    assert_superset(call_api("GET", f"/v1/watches/{stored['id']}"), stored, "watch")
    assert_superset(list_events(), expected["events"], "events")
    register_release(3)
    wait_until(lambda: len(list_events()) > 1)
    assert [(event["previous_carrier_count"], event["carrier_count"]) for event in list_events()] == [(1, 2), (2, 3)]


def test_watch_and_waiting_query_continue(tmp_path):
    with start_upgraded_cluster(tmp_path, "0.4") as (_, expected):
        document = call_api("GET", f"/v1/queries/{expected['waiting_id']}?wait=100")
        assert (document["state"], [row["carrier_count"] for row in document["result"]["records"]]) == ("complete", [3])
        check_watch(expected)


def test_backup_restores_its_watch(tmp_path):
    with open_archive(tmp_path, "cluster-0.4.tar.xz") as deployment:
        for index in range(3):
            shutil.rmtree(tmp_path / f"c{index}")
        deployment.start_all_nodes()
        deployment.run_command("admin", "restore", tmp_path / "backup")
        deployment.run_command("admin", "confirm-recovery")
        check_watch(json.loads((tmp_path / "expected.json").read_text()))


def test_datasets_and_summaries_keep_their_hits_and_withdrawals(tmp_path):
    with start_upgraded_cluster(tmp_path, "0.4") as (_, expected):
        for dataset in [*DATASETS, "gaps"]:
            for document in iter_documents(expected, dataset):
                if document["result"].get("verdict") == "present" and "people" not in document["query"]:
                    result = get_result(dataset, **document["query"])
                    counts = [
                        (answer["verdict"], answer.get("carrier_count")) for answer in (result, document["result"])
                    ]
                    assert counts[0] == counts[1], (dataset, document["query"])
        for dataset in DATASETS:
            result = get_result(dataset, variants=["chr1:401:A:G", "chr1:501:A:G"])
            assert not any(entry["exists"] for entry in result["variants"]), dataset


@pytest.mark.parametrize("archive_name", ["cluster-0.4.tar.xz", "misjudged-stores-0.4.tar.xz"])
def test_stores_open_whole_even_after_a_start_of_0_3(tmp_path, archive_name):
    with open_archive(tmp_path, archive_name) as deployment:
        expected = json.loads((tmp_path / "expected.json").read_text(), object_hook=mask_unknown_counts)
        deployment.start_coordinators()
        deployment.wait_for_coordinators()
        for index in range(3):
            for path, body in expected["responses"].items():
                assert_superset(call_api("GET", path, index=index), body, path)
        assert_superset(list_events(), expected["events"], "events")
        assert not call_api("GET", "/v1/audit").get("gaps")
        wait_until(lambda: not any(tmp_path.glob("c?/ledger/damaged-*")))
