"""A slow site delays no event of another site, and a registration waits until its withdrawals are counted."""

import urllib3
from support.federation import format_snv
from support.polling import poll_condition, wait_until
from support.watches import FIRST, SECOND


def register_slow_files(members, latency_s):
    """Gives site b 400 files, of which it serves one at a time."""
    paths = [members.federation.write_vcf(f"P{index}", f"P{index}", [format_snv(300)]) for index in range(400)]
    members.register_carriers(0, site="b", dataset="slow", files=[{"path": path} for path in paths])
    members.service.administer("PATCH", "/v1/sites/b", {"max_concurrent_reads": 1})
    members.federation.set_latency(latency_s, "b")


def add_slow_dataset(members, token_id):
    """Gives site b 400 files that take 0.3 s each. Returns a client of the user `away`, who had `token_id`."""
    members.delete_resource(f"tokens/{token_id}")
    register_slow_files(members, 0.3)
    client, _ = members.create_client("away")
    # The older watches start before this one, so no query of theirs has a later change of site a too.
    members.create_watch("chr1:1-10", client, sites=["a"])
    return client


def test_long_evaluations_delay_no_event_of_another_site(members):
    """Site b needs over 120 s for each watch. Its third watch has to wait, and says so."""
    client, token_id = members.create_client("away")
    for target in ("chr1:50-350", "chr1:50-351", "chr1:50-352", FIRST):
        members.create_watch(target, client, **{"sites": ["a"]} if target == FIRST else {})
    client = add_slow_dataset(members, token_id)
    members.register_carriers(2)
    assert members.wait_for_events(4, client=client) == [("a", None, 1, 2)] * 4
    wait_until(lambda: "incomplete_sites" in str(client.list_watches()[2].get("error")), timeout_s=120)
    members.federation.set_latency(0, "b")
    assert members.wait_for_events(7, client=client)[4:] == [("b", None, 1, 401)] * 3
    wait_until(lambda: not any("error" in watch for watch in client.list_watches()))


def test_watch_behind_the_long_evaluations_of_many_owners_has_an_error(members):
    """The leader runs 80 queries at a time, and site b needs over 300 s for each."""
    members.create_watch(FIRST, sites=["a"])
    register_slow_files(members, 0.8)
    clients = [members.create_client(f"owner{index}")[0] for index in range(90)]
    watch_ids = [client.create_watch("chr1:50-350", assembly="GRCh38", sites=["b"])["id"] for client in clients]
    # An error takes longer than the evaluations need to fill the leader.
    wait_until(lambda: "error" in clients[-1].list_watches()[0])
    members.register_carriers(2)
    wait_until(lambda: members.client.list_watch_events() or members.list_error_codes() == ["incomplete_sites"])
    assert all("error" in client.list_watches()[0] for client in clients)
    for client, watch_id in zip(clients, watch_ids, strict=True):
        client.delete_watch(watch_id)
    members.federation.set_latency(0, "b")
    assert members.wait_for_events(1) == [("a", None, 1, 2)]
    wait_until(lambda: members.list_error_codes() == [None])


def test_watch_that_is_deleted_during_a_long_evaluation_leaves_the_others_their_entries(members):
    client, token_id = members.create_client("away")
    watch_ids = [members.create_watch(f"chr1:{position}:A:G", client) for position in (100, 300, 500)]
    client = add_slow_dataset(members, token_id)
    members.register_carriers(2)
    members.wait_for_events(1, client=client)
    client.delete_watch(watch_ids[0])
    members.federation.set_latency(0, "b")
    assert members.wait_for_events(1, watch_ids[1], client) == [("b", None, 0, 400)]
    assert len(client.list_watch_events()) == 1


def test_registration_waits_for_a_watch_whose_evaluation_has_failed(members):
    """The old file cannot be read while the new release is validated, which does not need it."""
    federation, service = members.federation, members.service

    def build_registration(name, *rows):
        calls = " ".join(["0/0"] + ["0/1"] * (len(rows) - 1))
        path = federation.write_vcf(name, " ".join(row.split()[0] for row in rows), [format_snv(300, calls)])
        sheet = federation.write_table(f"{name}.tsv", "sample withdrawn", *rows)
        fields = {"files": [{"path": path}], "samples_path": sheet.name}
        return {"site": "a", "assembly": "GRCh38", "whole_genome": True, **fields}

    service.register_resource("datasets/lab", build_registration("old", "P1 no", "P2 no"))
    members.create_watch("chr1:300:A:G")
    fault = {"kind": "unavailable", "path_suffix": "old.vcf.gz"}
    assert urllib3.request("PUT", f"{federation.control_urls['a']}/fault", json=fault).status < 300
    body = build_registration("new", "P1 no", "P2 yes", "P3 no")
    service.send_request("PUT", "/v1/datasets/lab?wait=0", body, service.admin_token)
    assert not poll_condition(lambda: service.administer("GET", "/v1/datasets/lab", None)["state"] == "active", 15)
    federation.clear_fault()
    assert members.wait_for_events(1) == [("a", None, 0, 1)]


def test_result_of_a_long_evaluation_outlasts_a_change_of_another_dataset(members):
    """One evaluation records both the new counts, which took over 3 s, and the removal."""
    members.register_carriers(2)
    members.register_carriers(1, dataset="other")
    members.create_watch([FIRST, SECOND], sites=["a"])
    members.federation.set_latency(5)
    members.register_carriers(1, 1)
    # It starts once the older watch's query has moved to the background.
    members.create_watch("chr1:1-10", sites=["b"])
    members.delete_resource("datasets/other")
    members.federation.set_latency(0)
    members.wait_for_events(1)
    members.register_carriers(2, 1)
    assert members.wait_for_events(2) == [("a", SECOND, 0, 1), ("a", FIRST, 1, 2)]
