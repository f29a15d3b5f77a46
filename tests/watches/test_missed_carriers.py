"""Whenever a user's query shows more than before, their watch has an event, and otherwise none."""

import fedvar
import pytest
from support.cluster import kill_node, restart_node
from support.federation import format_snv, start_federation
from support.large_file import SLOW_BYTE_RATE, write_large_vcf
from support.polling import poll_condition, wait_until
from support.recoveries import begin_recovery, start_restored_cluster
from support.watches import FIRST, SECOND, Members

RARE = {"filter": {"max_carrier_frequency": 0.25}}


def post_watch(members, query, **fields):
    body = {"query": {"kind": "count", "assembly": "GRCh38", **query}, **fields}
    return members.service.send_request("POST", "/v1/watches", body)


def set_paused(members, site, is_paused):
    members.service.administer("PATCH", f"/v1/sites/{site}", {"paused": is_paused})


def list_kinds(members, watch_id):
    return [event["kind"] for event in members.client.list_watch_events(watch_id)]


@pytest.mark.parametrize("target", [SECOND, [FIRST, SECOND], "chr1:150-250"])
def test_first_hit_without_a_count_gives_one_event(members, target):
    members.register_carriers(0, dataset="closed", max_detail="exists")
    watch_id, entry = members.create_watch(target), SECOND if isinstance(target, list) else None
    for count in (1, 2):
        members.register_carriers(0, count, dataset="closed", max_detail="exists")
        members.wait_for_evaluation()
    path = members.federation.write_vcf("sites", "", ["chr1 200 . A G . PASS AC=1"])
    members.federation.add_dataset(path, dataset_id="sites", site_id="b")
    assert members.wait_for_events(2, watch_id) == [("a", entry, 0, None), ("b", entry, 1, 1)]
    assert list_kinds(members, watch_id) == ["uncounted_hit"] * 2


@pytest.mark.parametrize("target", [SECOND, "chr1:150-250"])
def test_each_carrier_with_an_unknown_value_gives_an_event(members, target):
    def register_carriers(count):
        rows = ["a0 one", "a1 two", *(f"a{index} affected" for index in range(2, 9))]
        path = members.federation.write_table(f"sheet{count}.tsv", "sample status", *rows).name
        members.register_carriers(0, count, samples_path=path, queryable_columns=["status"], min_cohort_size=2)

    register_carriers(0)
    watch_id = members.create_watch(target, people={"status": ["affected"]})
    for count in (1, 2):
        register_carriers(count)
        assert members.wait_for_events(count, watch_id) == [("a", None, 0, 0)] * count
    assert list_kinds(members, watch_id) == ["possible_hit"] * 2


def test_new_member_gives_an_event(members):
    members.create_watch(FIRST)
    with members.federation.start_site("c"):
        members.register_carriers(2, site="c")
        assert members.wait_for_events(1) == [("c", None, 0, 2)]


def test_first_answer_is_a_baseline_only_for_unchanged_datasets(members):
    members.register_carriers(2, site="b", dataset="restricted", groups=["g"])
    client, _ = members.create_client("member")
    set_paused(members, "b", True)
    members.create_watch(FIRST, client)
    client, _ = members.create_client("member", groups=["g"])
    set_paused(members, "b", False)
    assert members.wait_for_events(1, client=client) == [("b", None, 1, 3)]


def test_watch_of_an_earlier_or_partial_answer_reports_what_that_answer_lacked(members):
    catalog_version = members.federation.run_query(variant=SECOND)["catalog_version"]
    members.register_carriers(1, 2)
    response = post_watch(members, {"variant": SECOND}, catalog_version=catalog_version, incomplete_sites=["b"])
    assert members.wait_for_events(2, response.json()["id"]) == [("a", None, 0, 2), ("b", None, 0, 1)]


def test_watch_is_not_active_while_no_worker_runs(members):
    [worker] = members.federation.get_nodes("worker")
    kill_node(worker)
    post_watch(members, {"variant": FIRST})
    assert not poll_condition(lambda: members.client.list_watches()[0]["state"] == "active", 15)


def test_value_of_only_a_paused_site_is_no_error(members):
    for site, value in (("a", "north"), ("b", "south")):
        members.register_values(site, [value] * 9, 1)
    set_paused(members, "b", True)
    members.create_watch(FIRST, people={"clinic": ["north", "south"]})
    members.register_values("a", ["north"] * 9, 3)
    assert members.wait_for_events(1) == [("a", None, 1, 3)]


def test_frequency_at_another_site_does_not_hide_a_new_carrier(members):
    members.register_carriers(0, site="b")
    watch_id = members.create_watch("chr1", **RARE)
    members.register_carriers(9, site="b")
    members.wait_for_evaluation()
    members.register_carriers(1, 1)
    assert members.wait_for_events(1, watch_id) == [("a", None, 0, 1)]


def test_watch_of_rare_variants_waits_for_a_site_that_is_down(members):
    members.register_carriers(9, site="b")
    watch_id = members.create_watch("chr1", **RARE)
    members.federation.inject_fault("unavailable", "b")
    members.register_carriers(2, 1)
    wait_until(lambda: members.list_error_codes() == ["incomplete_sites"])
    assert members.client.list_watch_events(watch_id) == []
    members.federation.inject_fault(None, "b")
    assert members.wait_for_events(1, watch_id) == [("a", None, 0, 1)]
    wait_until(lambda: members.list_error_codes() == [None])


def test_unusable_dataset_is_named_and_does_not_silence_the_others_of_its_site(members):
    members.register_carriers(2, dataset="broken")
    path = members.federation.directory / f"file{members.file_count}.vcf.gz"
    members.create_watch(FIRST)
    moved_path = path.rename(path.with_suffix(".moved"))
    members.create_watch(FIRST)
    [coordinator] = members.federation.get_nodes("coordinator")
    kill_node(coordinator)
    with restart_node(coordinator):
        wait_until(lambda: members.list_error_codes() == ["unusable_dataset"] * 2)
        members.register_carriers(3)
        assert sorted(members.wait_for_events(2)) == [("a", None, 1, 3), ("a", None, 3, 5)]
        moved_path.rename(path)
        wait_until(lambda: members.list_error_codes() == [None] * 2)
        assert len(members.client.list_watch_events()) == 2


def test_watch_has_an_error_once_its_column_or_its_datasets_are_gone(members):
    members.register_values("a", ["north"] * 9, 1)
    members.create_watch(FIRST, people={"clinic": ["north"]})
    members.create_watch(FIRST, datasets=["b"])
    members.register_carriers(2, queryable_columns=[])
    members.delete_resource("datasets/b")
    wait_until(lambda: members.list_error_codes() == ["unknown_column", "unknown_dataset"])


def test_count_of_a_dataset_that_was_removed_before_a_restart_is_dropped(members):
    members.create_watch(FIRST)
    members.register_carriers(3, dataset="added")
    members.wait_for_events(1)
    set_paused(members, "a", True)
    members.delete_resource("datasets/added")
    [coordinator] = members.federation.get_nodes("coordinator")
    kill_node(coordinator)
    with restart_node(coordinator):
        members.client.list_watches()
        set_paused(members, "a", False)
        members.wait_for_evaluation()
        members.register_carriers(3)
        assert members.wait_for_events(2)[1] == ("a", None, 1, 3)


def test_new_carrier_beside_a_withdrawal_gives_an_event(members):
    def register_people(*rows):
        paths = [f"{row.split()[0]}.vcf.gz" for row in rows]
        sheet = members.federation.write_table(f"sheet{len(rows)}.tsv", "sample withdrawn", *rows)
        members.federation.add_dataset(*paths, "--samples", sheet.name)

    for name, position in (("P1", 500), ("P2", 300), ("P3", 300)):
        members.federation.write_vcf(name, name, [format_snv(position)])
    register_people("P1 no", "P2 no")
    members.create_watch("chr1:300:A:G")
    register_people("P1 no", "P2 yes", "P3 no")
    assert members.wait_for_events(1) == [("a", None, 0, 1)]


def test_fall_in_another_dataset_does_not_hide_a_new_carrier(members):
    members.register_carriers(1, dataset="old")
    client, token_id = members.create_client("away")
    members.create_watch(FIRST, client)
    # Without a token, the owner's evaluations are skipped.
    members.delete_resource(f"tokens/{token_id}")
    members.register_carriers(1, dataset="new")
    members.register_carriers(0, dataset="old")
    client, _ = members.create_client("away")
    assert members.wait_for_events(1, client=client) == [("a", None, 1, 2)]


def test_watch_that_cannot_count_the_withdrawals_alone_has_an_error(members):
    """The edited sheet makes the old data unusable for `people`."""

    def register_people(withdrawn_name, cohorts):
        names = [f"{cohort}{index}" for cohort in cohorts for index in range(9)]
        rows = [f"{name} {'yes' if name == withdrawn_name else 'no'} north" for name in names]
        members.federation.write_table("sheet.tsv", "sample withdrawn clinic", *rows)
        files = [{"path": paths[cohort]} for cohort in cohorts]
        fields = {"files": files, "samples_path": "sheet.tsv", "queryable_columns": ["clinic"]}
        members.register_carriers(0, dataset="cohorts", **fields)

    def write_cohort(cohort):
        records = [format_snv(300, " ".join(["0/1"] + ["0/0"] * 8))]
        return members.federation.write_vcf(cohort, " ".join(f"{cohort}{index}" for index in range(9)), records)

    paths = {cohort: write_cohort(cohort) for cohort in ("old", "new")}
    register_people(None, ["old"])
    for variant, options in (
        ("chr1:300:A:G", {}),
        *((f"chr1:{position}:A:G", {"people": {"clinic": ["north"]}}) for position in (300, 400)),
    ):
        members.create_watch(variant, **options)
    register_people("old0", ["old", "new"])
    assert members.wait_for_events(1) == [("a", None, 0, 1)]
    wait_until(lambda: members.list_error_codes() == [None, "unseen_withdrawal", None])


def test_repeated_registration_waits_until_the_watches_have_counted_its_withdrawals(members):
    def build_registration(*rows):
        sheet = members.federation.write_table(f"sheet{len(rows)}.tsv", "sample withdrawn", *rows)
        files = [{"path": f"{row.split()[0]}.vcf.gz"} for row in rows]
        return {"site": "a", "assembly": "GRCh38", "whole_genome": True, "files": files, "samples_path": sheet.name}

    for name, position in (("P1", 500), ("P2", 300), ("P3", 300)):
        members.federation.write_vcf(name, name, [format_snv(position)])
    members.service.register_resource("datasets/lab", build_registration("P1 no", "P2 no"))
    watch_id = members.create_watch("chr1:300:A:G")
    # The first evaluation of another watch keeps the owner waiting for site b.
    members.federation.set_latency(6, "b")
    post_watch(members, {"variant": FIRST})
    wait_until(lambda: members.federation.get_counters("b")["concurrency"])
    body = build_registration("P1 no", "P2 yes", "P3 no")
    members.service.send_request("PUT", "/v1/datasets/lab?wait=2", body, members.service.admin_token)
    members.service.send_request("PUT", "/v1/datasets/lab?wait=2", body, members.service.admin_token)
    members.federation.set_latency(0, "b")
    assert members.wait_for_events(1, watch_id) == [("a", None, 0, 1)]


def test_evaluation_that_outlasts_the_default_timeout_gives_an_event(members):
    """With one permit, the reads of the new files take 12 s."""
    client, token_id = members.create_client("away")
    members.create_watch("chr1:300:A:G", client)
    members.delete_resource(f"tokens/{token_id}")
    paths = [members.federation.write_vcf(f"P{index}", f"P{index}", [format_snv(300)]) for index in range(40)]
    members.register_carriers(0, dataset="people", files=[{"path": path} for path in paths])
    members.service.administer("PATCH", "/v1/sites/a", {"max_concurrent_reads": 1})
    members.federation.set_latency(0.3)
    assert members.wait_for_events(1, client=members.create_client("away")[0]) == [("a", None, 0, 40)]


def test_hit_that_a_withdrawal_hides_for_a_time_gives_no_event(members):
    federation = members.federation
    federation.write_vcf("P0", "P0", [format_snv(600)])
    for name, position in (("P1", 300), ("P2", 400)):
        federation.write_vcf(name, "", [f"chr1 {position} . A G . PASS ."])
    federation.write_table("manifest.tsv", "path person", *(f"P{index}.vcf.gz P{index}" for index in range(3)))

    def register_release(row):
        federation.write_table("sheet.tsv", "sample withdrawn", row)
        federation.run_command(
            "summarize", "--manifest", "manifest.tsv", "--output", "summary", "--samples", "sheet.tsv"
        )
        members.register_carriers(0, dataset="lab", files=[], summary_path="summary", samples_path="sheet.tsv")

    register_release("P0 no")
    members.create_watch("chr1:300:A:G")
    register_release("P2 yes")
    members.wait_for_evaluation()
    assert federation.run_query(variant="chr1:300:A:G")["result"]["verdict"] == "present"
    assert members.client.list_watch_events() == []


def test_dataset_that_hides_evidence_for_good_reports_a_later_carrier(members):
    """A file without genotypes and without an owner can be that of whoever withdraws."""
    federation = members.federation
    paths = [federation.write_vcf("sites", "", ["chr1 700 . A G . PASS ."])]
    for name, position in (("P0", 600), ("P1", 300), ("P2", 300)):
        paths.append(federation.write_vcf(name, name, [format_snv(position)]))

    def register_release(file_count, row):
        federation.write_table("sheet.tsv", "sample withdrawn", row, "P2 no")
        files = [{"path": path} for path in paths[:file_count]]
        members.register_carriers(0, dataset="lab", files=files, samples_path="sheet.tsv", max_detail="exists")

    register_release(3, "P1 no")
    watch_id = members.create_watch("chr1:300:A:G")
    for file_count in (3, 4):
        register_release(file_count, "P1 yes")
    members.wait_for_events(1)
    assert list_kinds(members, watch_id) == ["uncounted_hit"]


def test_withdrawal_that_a_new_summary_repeats_gives_no_error(members):
    federation = members.federation
    for name, position in (("P0", 300), ("P1", 600), ("P2", 600)):
        federation.write_vcf(name, name, [format_snv(position)])
    federation.write_table("manifest.tsv", "path", *(f"P{index}.vcf.gz" for index in range(3)))
    for row in ("P1 no", "P1 yes"):
        federation.write_table("sheet.tsv", "sample withdrawn", row)
        options = ["--manifest", "manifest.tsv", "--output", "summary", "--samples", "sheet.tsv"]
        federation.run_command("summarize", *options)
        members.register_carriers(0, dataset="lab", files=[], summary_path="summary", samples_path="sheet.tsv")
        members.create_watch("chr1:300:A:G")
    members.wait_for_evaluation()
    assert (members.client.list_watch_events(), members.list_error_codes()) == ([], [None, None])


def test_summary_that_withdraws_a_carrier_and_adds_another_gives_an_error(members):
    federation = members.federation
    for name, position in (("P0", 600), ("P1", 300), ("P2", 300)):
        federation.write_vcf(name, name, [format_snv(position)])

    def register_release(*rows):
        federation.write_table("manifest.tsv", "path", *(f"{row.split()[0]}.vcf.gz" for row in rows))
        federation.write_table("sheet.tsv", "sample withdrawn", *rows)
        options = ["--manifest", "manifest.tsv", "--output", "summary", "--samples", "sheet.tsv"]
        federation.run_command("summarize", *options)
        members.register_carriers(0, dataset="lab", files=[], summary_path="summary")

    register_release("P0 no", "P1 no")
    members.create_watch("chr1:300:A:G")
    register_release("P0 no", "P1 yes", "P2 no")
    wait_until(lambda: members.list_error_codes() == ["unseen_withdrawal"])


def register_single_files(members, calls, withdrawn_name=None, other_paths=(), **fields):
    """Each person of `calls` has their own file, and the cases are those from P11 on."""
    federation = members.federation
    for name, call in calls.items():
        if not (federation.directory / f"{name}.vcf.gz").exists():
            federation.write_vcf(name, name, [format_snv(50), format_snv(300, call), format_snv(900)])
    rows = [f"{name} {'yes' if name == withdrawn_name else 'no'} {int(name[1:]) >= 11}" for name in calls]
    federation.write_table("sheet.tsv", "sample withdrawn is_case", *rows)
    files = [{"path": path} for path in [*(f"{name}.vcf.gz" for name in calls), *other_paths]]
    fields |= {"files": files, "samples_path": "sheet.tsv", "queryable_columns": ["is_case"]}
    members.register_carriers(0, dataset="lab", **fields)


def test_withheld_carrier_gives_an_event_beside_hidden_evidence_without_genotypes(members):
    other_paths = [members.federation.write_vcf("sites", "", ["chr1 700 . A G . PASS ."])]
    calls = {f"P{index}": "0/0" if index < 11 else "./." for index in range(16)}
    for withdrawn_name in (None, "P0"):
        register_single_files(members, calls, withdrawn_name, other_paths)
    members.create_watch("chr1:300:A:G", people={"is_case": ["True"]})
    register_single_files(members, calls | {"P16": "0/1"}, "P0", other_paths)
    wait_until(members.client.list_watch_events)


def test_carrier_who_replaces_a_withdrawn_one_after_a_removal_gives_an_error(members):
    calls = {f"P{index}": "0/1" if index == 0 else "0/0" for index in range(5)}
    register_single_files(members, calls)
    members.create_watch("chr1:250-350", **RARE)
    members.federation.run_command("admin", "site", "pause", "b")
    members.delete_resource("datasets/lab")
    register_single_files(members, calls | {"P5": "0/1"}, "P0")
    members.federation.run_command("admin", "site", "resume", "b")
    wait_until(lambda: members.client.list_watch_events() or members.list_error_codes() == ["unseen_withdrawal"])


@pytest.mark.parametrize("change", ["cell", "removed file", "added person", "replaced file"])
def test_withdrawal_of_a_whole_file_gives_an_error_only_beside_another_change(members, change):
    """The sheet's other values stay, and only P4 has a record on chr2."""
    federation, names = members.federation, [f"P{index}" for index in range(6)]

    def write_file(name, call):
        return federation.write_vcf(
            name, name, [format_snv(300, call), *[format_snv(9, "0/1", "chr2")] * (name == "P4")]
        )

    def register_files(paths, withdrawn_name=None):
        rows = [f"{name} {'yes' if name == withdrawn_name else 'no'} case" for name in names]
        federation.write_table("sheet.tsv", "sample withdrawn status", *rows)
        fields = {"samples_path": "sheet.tsv", "queryable_columns": ["status"], "min_cohort_size": 1}
        members.register_carriers(0, dataset="lab", files=[{"path": path} for path in paths], **fields)

    added_path, *paths = [write_file(name, "0/1" if name == "P1" else "0/0") for name in names]
    register_files(paths)
    members.create_watch("chr1:300:A:G", people={"status": ["case"]})
    if change == "replaced file":
        write_file("P2", "0|0")
    paths = [path for path in paths if (change, path) != ("removed file", "P4.vcf.gz")]
    register_files(paths + [added_path] * (change == "added person"), "P4")
    if change in ("cell", "removed file"):
        members.wait_for_evaluation()
        assert not poll_condition(lambda: any(members.list_error_codes()), 3), members.list_error_codes()
        assert members.client.list_watch_events() == []
    else:
        wait_until(lambda: members.list_error_codes() == ["unseen_withdrawal"])


def test_site_that_is_too_slow_fails_only_its_own_counts(members):
    watch_id = members.create_watch("chr1")
    members.federation.add_dataset(write_large_vcf(members.federation), dataset_id="large", site_id="b")
    members.wait_for_events(1)
    members.service.administer("PATCH", "/v1/sites/b", {"max_bytes_per_second": SLOW_BYTE_RATE})
    members.service.register_resource("assemblies/other", {"allow_missing_reference": True})
    wait_until(lambda: members.client.list_watches()[0].get("error", {}).get("code") == "plan_too_large")
    members.register_carriers(3)
    assert members.wait_for_events(2, watch_id)[1] == ("a", None, 1, 3)
    members.service.administer("PATCH", "/v1/sites/b", {"max_bytes_per_second": None})
    wait_until(lambda: "error" not in members.client.list_watches()[0])


def test_failing_watches_do_not_starve_a_later_one(members):
    members.register_values("a", ["north"] * 9, 1)
    members.federation.write_table(f"sheet{members.file_count - 1}.tsv", "sample clinic", "a0 south")
    for end in range(300, 305):
        members.create_watch(f"chr1:1-{end}", people={"clinic": ["north"]})
    watch_id = members.create_watch(FIRST)
    members.register_carriers(2, dataset="other")
    assert members.wait_for_events(1, watch_id) == [("a", None, 1, 3)]


def test_panic_fails_only_its_own_watch(tmp_path):
    with start_federation(tmp_path, "--tuning", "query.panicking_watch_position=200") as federation:
        members = Members(federation)
        members.register_carriers(1, 1)
        for variant in (FIRST, SECOND, "chr1:300:A:G"):
            post_watch(members, {"variant": variant})

        def list_outcomes():
            return [watch.get("error", {}).get("code", watch["state"]) for watch in members.client.list_watches()]

        wait_until(lambda: list_outcomes() == ["active", "internal", "active"])
        members.register_carriers(2, 2)
        assert members.wait_for_events(1) == [("a", None, 1, 2)]
        assert list_outcomes() == ["active", "internal", "active"]


def test_event_after_a_restore_follows_the_cursor_of_a_lost_one(members):
    members.create_watch(FIRST)
    members.federation.run_command("admin", "backup", "--catalog-only", "backup")
    members.register_carriers(2)
    members.wait_for_events(1)
    [lost_event] = members.client.list_watch_events()
    with start_restored_cluster(members.federation) as federation:
        federation.run_command("admin", "confirm-recovery", "--keep-tokens")
        restored = Members(federation)
        restored.client = fedvar.Client(restored.service.urls, members.service.token)
        restored.file_count = members.file_count
        restored.register_carriers(3, site="b")
        restored.wait_for_events(1)
        assert [event["site"] for event in restored.client.list_watch_events(after=lost_event["id"])] == ["b"]


@pytest.mark.parametrize(
    ("withdrawn_names", "listed_names", "expected_code"),
    [
        ("P4", "P0 P1 P2 P3 P4", None),
        ("P4", "P0 P1 P2 P3 P4 P5", None),
        ("P3 P4", "P0 P1 P2 P3 P4", None),
        ("P3 P4", "P0 P1 P2", None),
        ("P3 P4", "P0 P1 P2 P3 P4 P5", "unseen_withdrawal"),
    ],
)
def test_registration_after_a_restore_gives_an_error_only_for_a_new_withdrawal_beside_new_data(
    members, withdrawn_names, listed_names, expected_code
):
    def register_files(members, withdrawn_names, listed_names):
        rows = (f"P{index} {'yes' if f'P{index}' in withdrawn_names else 'no'} north" for index in range(6))
        members.federation.write_table("sheet.tsv", "sample withdrawn clinic", *rows)
        files = [{"path": f"{name}.vcf.gz"} for name in listed_names.split()]
        fields = {"samples_path": "sheet.tsv", "queryable_columns": ["clinic"], "min_cohort_size": 1}
        members.register_carriers(0, dataset="lab", files=files, **fields)

    for index in range(6):
        records = [format_snv(50), format_snv(300, "0/1" if index == 0 else "0/0"), format_snv(900)]
        members.federation.write_vcf(f"P{index}", f"P{index}", records)
    register_files(members, "P4", "P0 P1 P2 P3 P4")
    members.create_watch("chr1:300:A:G", people={"clinic": ["north"]})
    with begin_recovery(members.federation) as federation:
        federation.run_command("admin", "confirm-recovery", "--keep-tokens")
        restored = Members(federation)
        restored.client = fedvar.Client(restored.service.urls, members.service.token)
        restored.file_count = members.file_count
        restored.wait_for_evaluation()
        register_files(restored, withdrawn_names, listed_names)
        restored.wait_for_evaluation()
        poll_condition(lambda: any(restored.list_error_codes()), 120 if expected_code else 3)
        assert (restored.client.list_watch_events(), restored.list_error_codes()) == ([], [expected_code])


def test_user_who_has_only_watches_can_be_removed(members):
    client, token_id = members.create_client("former")
    members.create_watch(FIRST, client)
    for path in (f"tokens/{token_id}", "users/former"):
        members.delete_resource(path)
    assert members.create_client("former")[0].list_watches() == []


def test_watched_list_has_one_audit_record_without_entries_or_hits(members):
    members.create_watch([FIRST, "chr1:300:A:G"])
    token = members.service.administer("POST", "/v1/tokens", {"user": "steward", "role": "steward", "site": "a"})
    entries = members.service.send_request("GET", "/v1/sites/a/audit", None, token["token"]).json()["entries"]
    [entry] = [entry for entry in entries if entry["user"] == "researcher"]
    assert (entry["variant_count"], {"variant", "variants", "sites", "datasets"} & set(entry["query"])) == (2, set())


def test_size_of_a_users_watches_is_limited(members):
    regions = [f"chr1:{start}-{start + 5}" for start in range(10**7, 10**7 + 600_000, 10)]
    responses = [post_watch(members, {"regions": regions}) for _ in range(6)]
    assert [response.status for response in responses] == [201] * 5 + [429]
    members.client.delete_watch(responses[0].json()["id"])
    assert post_watch(members, {"regions": regions}).status == 201


@pytest.mark.parametrize(("value", "expected_code"), [("nroth", "unknown_value"), ("east", None)])
def test_values_are_checked_when_a_site_returns_that_was_down_at_the_creation(members, value, expected_code):
    members.register_values("a", ["north"] * 9, 1)
    members.register_values("b", ["east"] * 9, 1)
    members.service.administer("PATCH", "/v1/sites/b", {"paused": True})
    members.create_watch(FIRST, people={"clinic": ["north", value]})
    assert members.list_error_codes() == [None]
    members.service.administer("PATCH", "/v1/sites/b", {"paused": False})
    # The first evaluation reads site b, and the second one checks the values.
    members.wait_for_evaluation()
    members.wait_for_evaluation()
    wait_until(lambda: members.list_error_codes() == [expected_code])
    assert members.client.list_watch_events() == []
