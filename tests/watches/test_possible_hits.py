"""Whatever newly keeps a dataset from "absent" gives an event, and a change that adds nobody gives none."""

import pytest
from support.federation import format_snv
from support.polling import wait_until

VARIANT, REGION = "chr1:300:A:G", "chr1:250-350"
CASES = {"people": {"status": ["case"]}}


class Cohort:
    """One joint file and its sheet. Each person is a list of a call, a status and whether they have withdrawn."""

    def __init__(self, members, case_count, control_count):
        self.members, self.version = members, 0
        self.people = [["0/0", status, "no"] for status in ["case"] * case_count + ["control"] * control_count]

    def write_file(self, *other_records):
        self.version += 1
        names = " ".join(f"P{index}" for index in range(len(self.people)))
        records = [format_snv(300, " ".join(person[0] for person in self.people)), *other_records]
        self.path = self.members.federation.write_vcf(f"cohort{self.version}", names, records)

    def register_sheet(self, **fields):
        rows = (f"P{index} {status} {withdrawn}" for index, (_, status, withdrawn) in enumerate(self.people))
        self.members.federation.write_table("sheet.tsv", "sample status withdrawn", *rows)
        fields |= {"files": [{"path": self.path}], "samples_path": "sheet.tsv", "queryable_columns": ["status"]}
        self.members.register_carriers(0, dataset="cohort", **fields)

    def list_kinds(self, event_count):
        self.members.wait_for_events(event_count)
        return [event["kind"] for event in self.members.client.list_watch_events()]


@pytest.mark.parametrize("target", [VARIANT, REGION])
def test_carrier_with_an_unknown_value_beside_a_filtered_call_gives_an_event(members, target):
    cohort = Cohort(members, 2, 0)
    cohort.people[1][1] = "NA"
    filtered_record = format_snv(300, "0/1 0/0").replace("PASS", "LowQual")
    for call in ("0/0", "0/1"):
        cohort.people[1][0] = call
        cohort.write_file(filtered_record)
        cohort.register_sheet(min_cohort_size=1)
        if call == "0/0":
            members.create_watch(target, pass_only=True, **CASES)
    assert cohort.list_kinds(1) == ["possible_hit"]


@pytest.mark.parametrize("target", [VARIANT, [VARIANT, "chr1:400:A:G"], REGION])
@pytest.mark.parametrize(("carrier_indexes", "expected_count"), [([], 0), ([0], 0), ([11], 1)])
def test_withheld_call_gives_an_event_also_beside_a_hit(members, target, carrier_indexes, expected_count):
    """Of five relatives, only the new carrier gets a call. The calls of the first cases are withheld with it."""
    cohort = Cohort(members, 12, 5)
    for index in carrier_indexes:
        cohort.people[index][0] = "0/1"
    cohort.people += [["./.", "relative", "no"] for _ in range(5)]
    people = {"status": ["case", "relative"]}
    cohort.write_file()
    cohort.register_sheet()
    members.create_watch(target, people=people)
    cohort.people[-1][0] = "0/1"
    cohort.write_file()
    cohort.register_sheet()
    result = members.federation.get_result(variant=VARIANT, people=people)
    assert (result["carrier_count"], result["uncounted_datasets"]) == (expected_count, ["cohort"])
    assert cohort.list_kinds(1) == ["possible_hit"]


def test_new_data_beside_withheld_calls_gives_an_error(members):
    """The query is the same with a second withheld carrier."""
    cohort = Cohort(members, 5, 10)
    for person, call in zip(cohort.people, ["0/1", "0/0", "./.", "./.", "./."], strict=False):
        person[0] = call
    cohort.write_file()
    cohort.register_sheet()
    members.create_watch(REGION, **CASES)
    cohort.register_sheet()
    members.wait_for_evaluation()
    assert members.list_error_codes() == [None]
    cohort.write_file(format_snv(340, " ".join(["0/0", "0/1"] + ["./."] * 3 + ["0/0"] * 10)))
    cohort.register_sheet()
    wait_until(lambda: members.list_error_codes() == ["withheld_calls"])
    assert members.client.list_watch_events() == []


def test_carrier_of_a_related_variant_beside_a_hit_gives_an_event(members):
    cohort = Cohort(members, 2, 0)
    cohort.people[0][0] = "0/1"
    for call in ("0/0", "0/1"):
        cohort.write_file(f"chr1 300 . AC GT . PASS . GT 0/0 {call}")
        cohort.register_sheet()
        if call == "0/0":
            members.create_watch(VARIANT)
    assert cohort.list_kinds(1) == ["possible_hit"]


@pytest.mark.parametrize("target", [VARIANT, REGION])
def test_value_that_a_withdrawal_hides_gives_no_event(members, target):
    """The withdrawal leaves too few controls, of whom one is a carrier."""
    cohort = Cohort(members, 12, 5)
    cohort.people[-1][0] = "0/1"
    cohort.write_file()
    cohort.register_sheet()
    members.create_watch(target, **CASES)
    cohort.people[-2][2] = "yes"
    cohort.register_sheet()
    assert members.federation.get_result(target=target, **CASES)["unknown_value_carrier_count"] == 1
    members.wait_for_evaluation()
    assert (members.client.list_watch_events(), members.list_error_codes()) == ([], [None])
    cohort.people[0][0] = "0/1"
    cohort.write_file()
    cohort.register_sheet()
    assert len(cohort.list_kinds(1)) == 1


@pytest.mark.parametrize("change", ["value", "reinstatement", "none"])
def test_sheet_that_can_replace_a_withdrawn_carrier_gives_an_error(members, change):
    cohort = Cohort(members, 5, 5)
    for index in (0, 1, 2, 5):
        cohort.people[index][0] = "0/1"
    cohort.people[2][2] = "yes"
    cohort.write_file()
    cohort.register_sheet(min_cohort_size=1)
    members.create_watch(VARIANT, **CASES)
    cohort.people[0][2] = "yes"
    if change == "value":
        cohort.people[5][1] = "case"
    elif change == "reinstatement":
        cohort.people[2][2] = "no"
    cohort.register_sheet()
    members.wait_for_evaluation()
    wait_until(lambda: members.list_error_codes() == [None if change == "none" else "unseen_withdrawal"])
    assert members.client.list_watch_events() == []


def test_file_that_is_missing_at_the_creation_gives_no_event_when_it_returns(members):
    paths = [members.federation.write_vcf(name, name, [format_snv(300)]) for name in ("first", "second")]
    members.register_carriers(0, dataset="pair", files=[{"path": path} for path in paths])
    version = members.service.administer("GET", "/v1/datasets/pair", None)["version"]
    path = members.federation.directory / paths[0]
    moved_path = path.rename(path.with_suffix(".moved"))
    members.create_watch(VARIANT)
    wait_until(lambda: members.service.administer("GET", "/v1/datasets/pair", None)["version"] > version)
    wait_until(lambda: members.list_error_codes() == ["unusable_dataset"])
    moved_path.rename(path)
    wait_until(lambda: members.list_error_codes() == [None], timeout_s=120)
    assert members.client.list_watch_events() == []
