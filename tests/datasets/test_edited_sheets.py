"""Sample sheets between an edit and the next accepted registration, and past `cache_ttl_s`."""

import time

import pytest
import urllib3
from support.federation import format_snv
from support.polling import wait_until

PEOPLE = [f"P{index}" for index in range(6)]
SEX_ROWS = [f"{person} {'male' if index < 3 else 'female'}" for index, person in enumerate(PEOPLE)]


def write_sheet(federation, withdrawn_cell, people=PEOPLE, sex="female"):
    rows = [f"{person} {withdrawn_cell if person == 'P0' else 0} {sex}" for person in people]
    federation.write_table("samples.tsv", "sample withdrawn sex", *rows)


def register_cohort(federation, *options, **settings):
    federation.service.administer("PATCH", "/v1/sites/a", {"max_read_duration_s": 1} | settings)
    calls = "0/1 0/1 0/0 0/0 0/0 0/0"
    records = [format_snv(100, calls), format_snv(5_000_000, calls, "chrX")]
    records.append(format_snv(5_000_000, " ".join(["0/0"] * 6), "chrY"))
    path = federation.write_vcf("lab", " ".join(PEOPLE), records)
    write_sheet(federation, 0)
    federation.add_dataset(path, "--samples", "samples.tsv", *options)
    return path


def count_females(federation):
    return federation.run_query(variant="chr1:100:A:G", people={"sex": ["female"]})


def test_withdrawal_and_added_row_keep_the_ploidies(federation):
    path = register_cohort(federation, "--sex-column", "sex")
    write_sheet(federation, 0, sex="male")
    federation.add_dataset(path)
    write_sheet(federation, "yes", [*PEOPLE, "P6"], "male")
    assert federation.get_result(variant="chrY:5000000:A:G")["allele_number"] == 6
    assert federation.get_status()["sites"][0]["health"] == "healthy"
    assert federation.is_refused(path, "missing.vcf.gz")
    assert federation.get_result(variant="chrY:5000000:A:G")["allele_number"] == 5


def edit_sexes(federation, rows):
    """Registers P0 to P2 as males. Returns the count on X after an edit of the sheet to `rows`, and the path."""
    path = register_cohort(federation)
    federation.write_table("samples.tsv", "sample sex", *SEX_ROWS, "other female")
    federation.add_dataset(path, "--sex-column", "sex")
    federation.write_table("samples.tsv", "sample sex", *rows)
    return federation.run_query(variant="chrX:5000000:A:G"), path


@pytest.mark.parametrize("first_rows", [["P0 female"], []])
def test_changed_sex_or_deleted_row_gives_no_count_until_a_registration(federation, first_rows):
    document, path = edit_sexes(federation, [*first_rows, *SEX_ROWS[1:]])
    assert document["state"] == "partial"
    assert "samples.tsv" in federation.get_status()["sites"][0]["error"]
    federation.add_dataset(path)
    assert federation.get_result(variant="chrX:5000000:A:G")["allele_number"] == 10


def test_moved_and_inserted_rows_keep_each_persons_ploidy(federation):
    document, _ = edit_sexes(federation, [*SEX_ROWS[:2:-1], "new male", *SEX_ROWS[2::-1]])
    assert document["state"] == "complete"
    assert (
        document["result"]["allele_number"],
        federation.get_result(variant="chrY:5000000:A:G")["allele_number"],
    ) == (9, 3)


def test_outage_restores_no_sheet_that_changed_without_changing_its_size(federation):
    register_cohort(federation, "--queryable-columns", "sex", cache_ttl_s=2, stale_if_error_s=3600)
    assert count_females(federation)["result"]["carrier_count"] == 2
    write_sheet(federation, 1)
    time.sleep(2)
    assert count_females(federation)["state"] == "partial"
    # The change ends the site's stale data of up to its time plus the delay of its report to the leader and back.
    time.sleep(4)
    assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 2
    wait_until(lambda: not federation.run_query(variant="chr1:100:A:G")["has_read_site"])
    federation.inject_fault("unavailable")
    wait_until(lambda: federation.run_query(variant="chr1:100:A:G")["stale_sites"])
    assert count_females(federation)["state"] == "partial"


def count_parsed_sheets(federation):
    headers = {"Authorization": f"Bearer {federation.service.admin_token}"}
    text = urllib3.request("GET", f"{federation.service.url}/metrics/workers", headers=headers).data.decode()
    return sum(int(line.split()[-1]) for line in text.splitlines() if "sheet_loads_total{" in line)


def test_unchanged_sheet_is_confirmed_and_not_parsed_again(federation):
    register_cohort(federation, "--queryable-columns", "sex", cache_ttl_s=1)
    # The second delay spans a removal of expired data.
    for delay_s in (0, 1, 7):
        time.sleep(delay_s)
        assert count_females(federation)["result"]["carrier_count"] == 2
        assert count_parsed_sheets(federation) == 1
    write_sheet(federation, 1)
    time.sleep(1)
    assert count_females(federation)["state"] == "partial"
