"""Each rise of a site's count gives one event, through every client and under faults."""

import json
import queue
import random
import subprocess
import threading
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import fedvar
import pytest
from playwright.sync_api import expect
from support.browser import search_target, sign_in
from support.cluster import kill_node, restart_node
from support.federation import format_snv, start_federation
from support.paths import BINARY
from support.polling import wait_until
from support.recoveries import begin_recovery
from support.watches import FIRST, SECOND, Members

COUNT_TEXT_LINES = """element => {
    const range = document.createRange();
    range.selectNodeContents(element);
    return range.getClientRects().length;
}"""


def test_each_rise_of_a_variant_a_list_and_a_region_gives_one_event(members):
    first, second, both, region = [members.create_watch(target) for target in (FIRST, SECOND, [FIRST, SECOND], "chr1")]
    members.register_carriers(2, 1)
    assert members.wait_for_events(2, both) == [("a", FIRST, 1, 2), ("a", SECOND, 0, 1)]
    members.register_carriers(0, 3, "b")
    assert members.wait_for_events(2, second) == [("a", None, 0, 1), ("b", None, 1, 3)]
    members.register_carriers(1, 3, "b")
    assert members.wait_for_events(2, first) == [("a", None, 1, 2), ("b", None, 0, 1)]
    assert members.wait_for_events(4, both)[2:] == [("b", SECOND, 1, 3), ("b", FIRST, 0, 1)]
    assert members.wait_for_events(2, region) == [("a", None, 1, 2), ("b", None, 1, 3)]

    events = members.client.list_watch_events()
    assert len({event["id"] for event in events}) == 10
    assert members.client.list_watch_events(after=events[6]["id"]) == events[7:]
    members.client.delete_watch(both)
    assert members.client.list_watch_events() == [event for event in events if event["watch_id"] != both]
    assert members.client.list_queries() == []


def test_evaluation_reads_and_is_audited_at_only_the_changed_site(members):
    def count_audit_records(site):
        entries = members.service.administer("GET", f"/v1/sites/{site}/audit", None)["entries"]
        return sum(entry["user"] == "researcher" for entry in entries)

    members.create_watch(FIRST)
    members.register_carriers(2)
    members.wait_for_events(1)
    counters, record_counts = members.federation.get_counters(), [count_audit_records(site) for site in "ab"]
    members.register_carriers(2, site="b")
    members.wait_for_events(2)
    assert members.federation.get_counters() == counters
    assert [count_audit_records(site) for site in "ab"] == [record_counts[0], record_counts[1] + 1]


def test_first_answer_outage_and_pause_give_no_event(members):
    members.federation.inject_fault("unavailable", "b")
    members.create_watch(FIRST)
    members.federation.inject_fault(None, "b")
    for is_paused in (True, False):
        members.service.administer("PATCH", "/v1/sites/a", {"paused": is_paused})

    def has_second_answer_of_b():
        entries = members.service.administer("GET", "/v1/sites/b/audit", None)["entries"]
        return sum(entry["user"] == "researcher" for entry in entries) >= 2

    wait_until(has_second_answer_of_b)
    members.register_carriers(2)
    assert members.wait_for_events(1) == [("a", None, 1, 2)]


def test_user_who_lost_access_gets_no_event(members):
    members.register_carriers(1, dataset="restricted", groups=["g"])
    (_, member_token), (_, revoked_token), _, (member, _) = clients = [
        members.create_client(user, groups=["g"]) for user in ("narrowed", "revoked", "removed", "member")
    ]
    watch_ids = [members.create_watch(FIRST, client) for client, _ in clients]
    narrowed, _ = members.create_client("narrowed")
    for path in (f"tokens/{member_token}", f"tokens/{revoked_token}", "users/removed"):
        members.delete_resource(path)
    members.register_carriers(5, dataset="restricted", groups=["g"])
    assert members.wait_for_events(1, client=member) == [("a", None, 2, 6)]
    members.register_carriers(2, site="b")
    assert members.wait_for_events(1, client=narrowed) == [("b", None, 1, 2)]
    assert members.service.administer("GET", f"/v1/watches/{watch_ids[1]}/events", None)["events"] == []
    assert members.create_client("removed")[0].list_watches() == []
    assert members.create_client("member")[0].list_watch_events()[0]["site"] == "b"


def test_erasure_of_a_site_removes_its_events(members):
    members.create_watch(FIRST)
    for site in "ab":
        members.register_carriers(3, site=site)
    members.wait_for_events(2)
    for path in ("datasets/b", "sites/b", "sites/b/results"):
        members.delete_resource(path)
    assert members.wait_for_events(1) == [("a", None, 1, 3)]


@pytest.mark.parametrize(
    ("query", "status", "message"),
    [
        ({"kind": "records", "region": "chr1"}, 400, 'kind "count"'),
        ({"variants": [FIRST, "chr1:x"]}, 400, "variants[1]"),
        ({"gene": "ABC1"}, 422, "ABC1"),
        ({"variants": [f"chr1:{position}:A:G" for position in range(1, 10_001)]}, 429, "10001 targets"),
    ],
)
def test_refusal_names_its_cause(members, query, status, message):
    members.create_watch(FIRST)
    body = {"query": {"kind": "count", "assembly": "GRCh38"} | query}
    response = members.service.send_request("POST", "/v1/watches", body)
    assert (response.status, len(members.client.list_watches())) == (status, 1)
    assert message in response.json()["error"]["message"]


def test_repeated_idempotency_key_returns_the_same_watch(members):
    assert len({members.create_watch(FIRST, idempotency_key="key") for _ in range(2)}) == 1
    with pytest.raises(fedvar.ApiError, match="another body"):
        members.create_watch(SECOND, idempotency_key="key")


def test_backup_has_the_watches_their_counts_and_their_events(members):
    members.create_watch(FIRST, label="case 1")
    members.register_carriers(2)
    members.wait_for_events(1)
    with begin_recovery(members.federation) as restored_federation:
        restored_federation.run_command("admin", "confirm-recovery", "--keep-tokens")
        restored = Members(restored_federation)
        restored.client = fedvar.Client(restored.service.urls, members.service.token)
        assert restored.client.list_watches() == members.client.list_watches()
        restored.file_count = members.file_count
        restored.register_carriers(3)
        assert restored.wait_for_events(2) == [("a", None, 1, 2), ("a", None, 2, 3)]


@contextmanager
def start_webhook(refusal_count):
    bodies, statuses = queue.Queue(), iter([500] * refusal_count)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            status, body = next(statuses, 204), self.rfile.read(int(self.headers["Content-Length"]))
            if status == 204:
                bodies.put(json.loads(body))
            self.send_response(status)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/", bodies
        server.shutdown()


def test_kills_of_the_leader_lose_and_repeat_no_event_and_the_webhook_gets_each(tmp_path):
    with ExitStack() as stack:
        url, bodies = stack.enter_context(start_webhook(refusal_count=2))
        options = ["--coordinators", 3, f"--coordinator-argument=--watch-webhook-url={url}"]
        members = Members(stack.enter_context(start_federation(tmp_path, *options)))
        members.register_carriers(0)
        members.create_watch(FIRST)
        for count in range(1, 4):
            members.register_carriers(count)
            leader = next(node for node in members.federation.get_status()["coordinators"] if node["is_leader"])
            node = next(node for node in members.service.nodes if node["rpc_address"] == leader["rpc_address"])
            if process := node.get("process"):
                process.kill()
                process.wait()
            else:
                kill_node(node)
            members.wait_for_events(count)
            node["process"] = stack.enter_context(restart_node(node))
            wait_until(lambda: all(node["is_ready"] for node in members.federation.get_status()["coordinators"]))
        assert members.wait_for_events(3) == [("a", None, count, count + 1) for count in range(3)]
        pending_ids = {event["id"] for event in members.client.list_watch_events()}
        while pending_ids:
            body = bodies.get(timeout=120)
            assert body["owner"] == "researcher"
            pending_ids.discard(body["id"])


def test_command_line_lists_an_event_with_its_contact(members):
    run_command = members.federation.run_command
    members.service.administer("PATCH", "/v1/sites/a", {"contact": "steward@example.org"})
    watch_id = run_command("watch", "add", FIRST, SECOND, "--label", "case 1").stdout.strip()
    wait_until(lambda: "active" in run_command("watch", "list").stdout)
    members.register_carriers(1, 2)
    wait_until(lambda: json.loads(run_command("watch", "events", "--json").stdout))
    table = run_command("watch", "events", watch_id).stdout
    assert all(text in table for text in ("case 1", SECOND, "0 -> 2", "steward@example.org")), table
    run_command("watch", "remove", watch_id)
    assert json.loads(run_command("watch", "list", "--json").stdout) == []


def test_page_watches_an_answer_and_marks_its_new_events(members, browser):
    members.service.administer("PATCH", "/v1/sites/a", {"contact": "steward@example.org"})
    with browser.new_page() as page:
        page.goto(members.service.url)
        sign_in(page, members.service.token)
        search_target(page, FIRST)
        page.get_by_label("Label of the watch").fill("<b>case 1")
        page.get_by_role("button", name="Watch").click()
        expect(page.locator("#watch")).to_contain_text("New carriers will be listed")
        wait_until(lambda: members.client.list_watches()[0]["state"] == "active")
        members.register_carriers(2)
        members.wait_for_events(1)
        page.reload()
        page.get_by_role("link", name="Watches 1 new").click()
        expect(page.locator("#events td")).to_contain_text(["new", "<b>case 1", FIRST, "1 → 2", "steward@example.org"])
        page.reload()
        expect(page.locator("#events tbody tr")).not_to_contain_text("new")
        page.on("dialog", lambda dialog: dialog.accept())
        page.get_by_role("button", name="Delete").click()
        expect(page.locator("#events")).to_contain_text("None yet")
        assert members.client.list_watches() == []


def test_event_has_the_contact_of_the_dataset_with_the_new_carrier(members, browser):
    members.register_carriers(0, site="b", contact="other@example.org")
    members.register_carriers(1, dataset="sibling", contact="other@sibling.example.org")
    members.create_watch(FIRST, label="case 1")
    members.register_carriers(2, contact="cohort@example.org")
    members.wait_for_events(1)
    assert members.client.list_watch_events()[0]["datasets"] == ["a"]
    command = [BINARY, "watch", "events", "--url", members.service.url, "--token", members.service.token]
    table = subprocess.check_output(command, text=True)
    assert "cohort@example.org" in table and "other@" not in table
    with browser.new_page(viewport={"width": 360, "height": 600}) as page:
        page.goto(f"{members.service.url}/#view=watches&token={members.service.token}")
        expect(page.locator("#events td").last).to_have_text("cohort@example.org")
        expect(page.locator("#events").get_by_text("case 1")).to_be_visible()
        for element in (page.locator("#events .badge"), page.get_by_role("button", name="Delete")):
            assert element.evaluate(COUNT_TEXT_LINES) == 1
        assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_watch_of_values_that_a_site_partly_lacks_gives_its_events(members):
    members.register_values("a", ["north"] * 9, 1)
    members.register_values("b", ["south"] * 9, 1)
    watch_id = members.create_watch([FIRST, SECOND], people={"clinic": ["north", "south"]})
    members.register_values("a", ["north"] * 9, 2)
    assert members.wait_for_events(1, watch_id) == [("a", FIRST, 1, 2)]
    members.client.create_watch(FIRST, assembly="GRCh38", people={"clinic": ["north", "suoth"]})
    wait_until(lambda: any("suoth" in str(watch.get("error")) for watch in members.client.list_watches()))


def test_event_from_true_values_needs_the_trusted_group(members):
    values = ["rare", *["common"] * 8]
    members.register_values("a", values, 0, trusted_groups=["lab"])
    trusted_client, other_client = [members.create_client("ann", groups=groups)[0] for groups in (["lab"], [])]
    members.create_watch(FIRST, trusted_client, people={"clinic": ["rare"]})
    members.register_values("a", values, 1)
    assert members.wait_for_events(1, client=trusted_client) == [("a", None, 0, 1)]
    assert other_client.list_watch_events() == []


def test_changed_declaration_evaluates_the_watches_that_select_people(members):
    members.register_values("a", ["G40.1"] * 2 + ["G40"] * 7, 4, min_cohort_size=1)
    members.create_watch(FIRST)
    watch_id = members.create_watch(FIRST, people={"clinic": ["G40"]})
    record_count = len(list_audited_requests(members))
    members.service.register_resource("columns/clinic", {"type": "terms", "hierarchy": "prefix"})
    assert members.wait_for_events(1, watch_id) == [("a", None, 2, 4)]
    assert len(list_audited_requests(members)) == record_count + 1


def list_audited_requests(members):
    entries = members.service.administer("GET", "/v1/sites/a/audit", None)["entries"]
    return [entry for entry in entries if entry["user"] == "researcher"]


def test_evaluation_reads_only_the_changed_dataset(members):
    members.register_carriers(2, 2, dataset="other")
    members.create_watch([FIRST, SECOND])
    # A read of the other dataset would now fail, and leave the site without an answer.
    (members.federation.directory / f"file{members.file_count}.vcf.gz").unlink()
    members.register_carriers(3, 1)
    assert members.wait_for_events(2) == [("a", FIRST, 3, 5), ("a", SECOND, 2, 3)]


def test_dataset_without_a_watched_contig_gives_its_other_events(members):
    def register_contig(site, contig):
        path = members.federation.write_vcf(f"{site}-{contig}", f"{site}{contig}", [format_snv(100, contig=contig)])
        members.federation.add_dataset(path, dataset_id=f"{site}-{contig}", site_id=site)

    register_contig("a", "chr2")
    members.create_watch(FIRST)
    members.create_watch([FIRST, "chr2:100:A:G"], combine="any")
    register_contig("b", "chr2")
    assert members.wait_for_events(1) == [("b", None, 1, 2)]
    assert not any(watch.get("error") for watch in members.client.list_watches())


@pytest.mark.parametrize("seed", range(2))
def test_events_equal_the_rises_of_plain_counts(members, seed):
    """Datasets are replaced, restricted and removed at random. Another user counts each target after each step."""
    generator, counter = random.Random(seed), members.create_client("counter")[0]
    people = {"people": {"clinic": ["north"]}}
    watches = [(FIRST, {}), (SECOND, {}), ([SECOND, "chr1:300:A:G", FIRST], {}), ("chr1", {}), (FIRST, people)]
    watches += [([FIRST, SECOND], people), ("chr1", {"min_dosage": 2}), (SECOND, {"datasets": ["a", "b"]})]
    watches += [([FIRST, SECOND], {"combine": "all"}), (FIRST, {"exclude_sites": ["b"]})]

    def register_dataset(dataset, groups):
        values = generator.choices(["north", "south"], k=7)
        rows = (f"{dataset}{index} {value}" for index, value in enumerate(["north", "south", *values]))
        path = members.federation.write_table(f"sheet{members.file_count}.tsv", "sample clinic", *rows).name
        fields = {"samples_path": path, "queryable_columns": ["clinic"], "min_cohort_size": 1, "groups": groups}
        members.register_carriers(*generator.choices(range(5), k=2), site=dataset[0], dataset=dataset, **fields)

    def count_carriers():
        counts = {}
        for index, (target, options) in enumerate(watches):
            has_entries = isinstance(target, list) and "combine" not in options
            for entry in target if has_entries else [target]:
                request = {"variants": entry} if isinstance(entry, list) else {"target": entry}
                for site in counter.count(**request, assembly="GRCh38", **options).sites:
                    counts[index, site["id"], entry if has_entries else None] = site.get("carrier_count") or 0
        return counts

    def list_events():
        events = members.client.list_watch_events()
        fields = ("site", "variant", "previous_carrier_count", "carrier_count")
        return sorted(str((watch_ids.index(event["watch_id"]), *map(event.get, fields))) for event in events)

    datasets, expected = {"a", "b", "a2", "a3", "b2"}, []
    for dataset in sorted(datasets):
        register_dataset(dataset, [])
    watch_ids = [members.create_watch(target, **options) for target, options in watches]
    counts = count_carriers()
    for _ in range(10):
        dataset = generator.choice(["a", "a2", "a3", "b", "b2"])
        if dataset in datasets - {"a", "b"} and generator.random() < 0.3:
            members.delete_resource(f"datasets/{dataset}")
            datasets.remove(dataset)
        else:
            register_dataset(dataset, generator.choice([[], [], [], ["closed"]]) if len(dataset) > 1 else [])
            datasets.add(dataset)
        members.wait_for_evaluation()
        previous_counts, counts = counts, count_carriers()
        rises = [(*key, previous_counts.get(key, 0), count) for key, count in counts.items()]
        expected += [str(rise) for rise in rises if rise[-1] > rise[-2]]
        assert list_events() == sorted(expected)
        assert not any(watch.get("error") for watch in members.client.list_watches())
    assert len(expected) > 10
