"""The watches, the events and a waiting query of version 0.4 go on, without a false event."""

import json

from create_watch_fixture import REFERENCE_DIRECTORY, register_assembly, register_carriers
from deployment import SITE_ADDRESSES, call_api, wait_until
from support import two_transcripts
from test_upgrade import open_archive


def list_watches():
    return {watch["label"]: watch for watch in call_api("GET", "/v1/watches")["watches"]}


def wait_for_evaluation():
    """An evaluation that activates a new watch has given the others their turn."""
    query = {"kind": "count", "assembly": "test", "region": "chr1:1-10"}
    watch_id = call_api("POST", "/v1/watches", {"query": query})["id"]
    wait_until(lambda: all(watch["state"] == "active" for watch in list_watches().values()))
    call_api("DELETE", f"/v1/watches/{watch_id}")


def test_watches_and_waiting_queries_go_on(tmp_path):
    with open_archive(tmp_path, "watches-0.4.tar.xz") as deployment:
        expected = json.loads((tmp_path / "expected.json").read_text())
        REFERENCE_DIRECTORY.mkdir(exist_ok=True)
        two_transcripts.write_genome(REFERENCE_DIRECTORY)
        two_transcripts.write_annotation(REFERENCE_DIRECTORY, 1)
        # Without a worker, the service rewrites the datasets before any site gives a first answer.
        deployment.start_coordinators()
        deployment.wait_for_coordinators()
        wait_until(
            lambda: call_api("GET", "/v1/datasets/sexes")["version"] > expected["events"][-1]["catalog_version"] + 2
        )
        for site in SITE_ADDRESSES:
            deployment.start_site(site)
        deployment.start_worker()
        call_api("PATCH", "/v1/sites/slow", {"paused": False})
        wait_until(lambda: call_api("GET", f"/v1/queries/{expected['query_id']}?wait=1")["state"] != "running")
        document = call_api("GET", f"/v1/queries/{expected['query_id']}")
        # A week after the archive was made, the query ends with its first round, in which a site can be paused.
        is_complete = (document["state"], document["result"]["carrier_count"]) == ("complete", 2)
        assert is_complete or (document["state"] == "partial" and document["duration_ms"] >= 604_800_000)
        register_assembly(2)
        wait_for_evaluation()
        events = call_api("GET", "/v1/watch-events")["events"]
        assert events == [event | {"kind": "carriers", "datasets": []} for event in expected["events"]]

        register_carriers(3)
        path = f"/v1/watch-events?cursor={events[-1]['id']}"
        wait_until(lambda: len(call_api("GET", path)["events"]) >= 5)
        labels = {watch["id"]: label for label, watch in list_watches().items()}
        rises = [
            (labels[event["watch_id"]], event["previous_carrier_count"], event["carrier_count"])
            for event in call_api("GET", path)["events"]
        ]
        assert sorted(rises) == [(label, 2, 3) for label in ("change", "deletion", "gene", "variant", "y")]
        errors = {label: watch["error"]["code"] for label, watch in list_watches().items() if "error" in watch}
        assert errors == {"list": "outdated_watch"}
