"""Under load and faults, the events of every kind of watch are exactly the rises that complete queries show."""

import random
import threading
from contextlib import ExitStack, contextmanager, suppress

import fedvar
import pytest
from support.cluster import kill_node, restart_node, start_process
from support.federation import start_federation
from support.polling import poll_condition
from support.watches import FIRST, SECOND, Members

PEOPLE = {"people": {"clinic": ["north"]}}
RARE = {"filter": {"max_carrier_frequency": 0.25}}
WATCHES = [
    (FIRST, {}),
    (SECOND, {}),
    (SECOND, {"pass_only": True, "calls": "high_quality"}),
    ([SECOND, "chr1:300:A:G", FIRST], {}),
    ("chr1", {}),
    ("chr1:150-250", {"datasets": ["a", "b2"]}),
    ("chr1", {"min_dosage": 2}),
    ("chr1", RARE),
    (FIRST, PEOPLE),
    ([FIRST, SECOND], PEOPLE),
    ([FIRST, SECOND], {"combine": "all"}),
    (FIRST, {"exclude_sites": ["b"]}),
]
# Carried at both sites throughout.
MARKER = "chr2:100:A:G"


class Scenario:
    def __init__(self, federation, stack, seed):
        self.members, self.stack, self.generator = Members(federation), stack, random.Random(seed)
        self.counter = self.members.create_client("counter")[0]

    def register_dataset(self, dataset):
        values = ["north", "south", *self.generator.choices(["north", "south"], k=7)]
        rows = (f"{dataset}{index} {value}" for index, value in enumerate(values))
        path = self.members.federation.write_table(f"sheet{self.members.file_count}.tsv", "sample clinic", *rows).name
        fields = {"samples_path": path, "queryable_columns": ["clinic"], "min_cohort_size": 1}
        counts = self.generator.choices([0, 0, 1, 2, 5], k=2)
        max_detail = "exists" if dataset == "b2" else "records"
        self.members.register_carriers(*counts, site=dataset[0], dataset=dataset, max_detail=max_detail, **fields)

    def read_answers(self):
        """Returns each site's count and its uncounted datasets, by watch, site and entry."""
        answers = {}
        for index, (target, options) in enumerate(WATCHES):
            has_entries = isinstance(target, list) and "combine" not in options
            for entry in target if has_entries else [target]:
                request = {"variants": entry} if isinstance(entry, list) else {"target": entry}
                document = self.members.federation.run_query(**request, **options)
                assert document["state"] == "complete", document
                for site in document["sites"]:
                    uncounted = set(document["result"]["uncounted_datasets"]) & set(site["datasets"])
                    answers[index, site["id"], entry if has_entries else None] = (site["carrier_count"] or 0, uncounted)
        return answers

    def wait_for_both_sites(self):
        """An evaluation that reads a site for a new watch has given the others their turn, unless it was a probe."""
        for _ in range(2):
            body = {"query": {"kind": "count", "assembly": "GRCh38", "variant": MARKER}, "catalog_version": 0}
            watch_id = self.members.service.send_request("POST", "/v1/watches", body).json()["id"]
            self.members.wait_for_events(2, watch_id)
            self.members.client.delete_watch(watch_id)

    def restart_node(self, node):
        if process := node.get("process"):
            process.kill()
            process.wait()
        else:
            kill_node(node)
        is_worker = node["role"] == "worker"
        node["process"] = self.stack.enter_context(
            start_process(*node["command"][1:]) if is_worker else restart_node(node)
        )

    def change_under_fault(self, dataset, fault):
        federation, other_site = self.members.federation, "b" if dataset[0] == "a" else "a"
        federation.inject_fault("unavailable" if fault == "outage" else None, other_site)
        federation.service.administer("PATCH", f"/v1/sites/{other_site}", {"paused": fault == "pause"})
        self.register_dataset(dataset)
        if fault in ("coordinator", "worker"):
            self.restart_node(federation.get_nodes(fault)[0])
        self.members.wait_for_evaluation()
        federation.inject_fault(None, other_site)
        federation.service.administer("PATCH", f"/v1/sites/{other_site}", {"paused": False})
        self.wait_for_both_sites()

    @contextmanager
    def send_queries(self):
        def send_until_stopped():
            while not stopped.wait(0.02):
                with suppress(fedvar.FedvarError):
                    self.counter.count(FIRST, assembly="GRCh38")

        stopped, thread = threading.Event(), threading.Thread(target=send_until_stopped)
        thread.start()
        try:
            yield
        finally:
            stopped.set()
            thread.join()


def list_rises(previous_answers, answers):
    for key, (count, uncounted) in answers.items():
        previous_count, previous_uncounted = previous_answers.get(key, (0, set()))
        if count > previous_count or uncounted - previous_uncounted:
            yield str((*key, "carriers" if count > previous_count else "uncounted_hit", previous_count, count))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2))
def test_events_equal_the_rises_of_complete_queries(tmp_path, seed):
    with ExitStack() as stack:
        federation = stack.enter_context(start_federation(tmp_path))
        stack.enter_context(federation.start_site("b"))
        scenario = Scenario(federation, stack, seed)
        members, datasets = scenario.members, ["a", "a2", "b", "b2"]
        for site in "ab":
            federation.service.administer("PATCH", f"/v1/sites/{site}", {"max_read_duration_s": 5})
            path = federation.write_vcf(f"marker-{site}", f"marker{site}", ["chr2 100 . A G . PASS . GT 0/1"])
            federation.add_dataset(path, dataset_id=f"marker-{site}", site_id=site)
        for dataset in datasets:
            scenario.register_dataset(dataset)
        watch_ids = [members.create_watch(target, **options) for target, options in WATCHES]

        def list_events():
            def describe_event(event):
                counts = (event["previous_carrier_count"] or 0, event["carrier_count"] or 0)
                return str(
                    (watch_ids.index(event["watch_id"]), event["site"], event.get("variant"), event["kind"], *counts)
                )

            return sorted(map(describe_event, members.client.list_watch_events()))

        answers, expected = scenario.read_answers(), []
        stack.enter_context(scenario.send_queries())
        for fault in scenario.generator.sample(["outage", "pause", "coordinator", "worker"] * 2, 8):
            scenario.change_under_fault(scenario.generator.choice(datasets), fault)
            previous_answers, answers = answers, scenario.read_answers()
            expected.extend(list_rises(previous_answers, answers))
            poll_condition(lambda: len(list_events()) >= len(expected), 60)
            assert list_events() == sorted(expected), fault
        assert len(expected) > 10 and not any(watch.get("error") for watch in members.client.list_watches())
